package winnow.ledger.state;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import winnow.ledger.state.LedgerTable.Head;
import winnow.model.log.Batch;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.ClusterVersion;
import winnow.runtime.Consensus;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.RowPage;
import winnow.runtime.Unavailable;

/**
 * Copies one member's saved state to another whose log is too far behind.
 *
 * <p>The copy includes the log between the cut and the saved state. Stores may not have those
 * commits yet, and the new member must count as one of their copies.
 */
final class StateCopy {
  private static final long LEASE_MS = 15_000;

  /** The first request of a copy freezes the rows. */
  @RequestId(value = 0x53bda6547d270304L, cost = Cost.PACED)
  record GetRows(long copy, byte[] from) implements Request<RowPage> {}

  @RequestId(value = 0xd4b26132765906e2L, cost = Cost.PACED)
  record GetLog(long copy, long after) implements Request<RetainedLog.Page> {}

  private record Frozen(LedgerTable source, KeyValues.Snapshot rows, long untilMs) {}

  private final Loop loop;
  private final Network network;
  private final Consensus consensus;
  private final Supplier<LedgerTable> current;
  private final Map<Long, Frozen> copies = new TreeMap<>();

  StateCopy(Loop loop, Network network, Consensus consensus, Supplier<LedgerTable> current) {
    this.loop = loop;
    this.network = network;
    this.consensus = consensus;
    this.current = current;
    network.serve(GetRows.class, this::rows);
    network.serve(GetLog.class, this::log);
  }

  /** Ends the copies whose lease ran out, and returns whether any other still needs the log. */
  boolean pinsLog() {
    for (long copy : List.copyOf(copies.keySet())) {
      if (Objects.requireNonNull(copies.get(copy)).untilMs() < loop.millis()) {
        Objects.requireNonNull(copies.remove(copy)).rows().close();
      }
    }
    return !copies.isEmpty();
  }

  /**
   * In a fiber: fills an empty table from the member at {@code address}, head last.
   *
   * @param version is raised to the state's, which a member with an empty folder may not know yet
   */
  Head fetch(String address, ClusterVersion version, Consumer<List<KeyValues.Change>> table) {
    long copy = loop.random().nextLong();
    Head head = null;
    byte[] from = {};
    do {
      RowPage page = ask(address, new GetRows(copy, from));
      head = page.get(LedgerTable.HEAD_KEY).map(Head::decode).orElse(head);
      table.accept(page.changesExcept(LedgerTable.HEAD_KEY));
      from = page.next();
    } while (from.length > 0);
    if (head == null) {
      throw new Unavailable(address + " has saved no state yet");
    }
    version.learn(head.state().topology().clusterVersion());
    LedgerRecord.Cut cut = head.state().cut();
    long bodiesAfter =
        Math.max(head.log().marks().getFirst().tid(), Math.min(cut.stores(), cut.index()));
    long after = bodiesAfter;
    while (after < head.state().position()) {
      RetainedLog.Page page = ask(address, new GetLog(copy, after));
      table.accept(List.of(page.toRow()));
      after = page.last();
    }
    Head own =
        Head.at(
            head.place(),
            head.state(),
            head.log().archivedAfter(),
            bodiesAfter,
            after,
            head.floors());
    table.accept(List.of(own.toRow()));
    return own;
  }

  private <R> R ask(String address, Request<R> request) {
    return network.call(address, request, LEASE_MS).await();
  }

  private RowPage rows(GetRows request) {
    if (request.from().length == 0 && !copies.containsKey(request.copy())) {
      LedgerTable source = current.get();
      copies.put(request.copy(), new Frozen(source, source.rows().snapshot(), 0));
    }
    Frozen frozen = renew(request.copy());
    KeyValueReader rows = frozen.rows();
    return read(frozen, () -> RowPage.read(rows, request.from(), RetainedLog.PAGE_BYTES));
  }

  private RetainedLog.Page log(GetLog request) {
    Frozen frozen = renew(request.copy());
    RetainedLog log = frozen.source().log();
    return read(
        frozen,
        () -> {
          List<Batch> batches = log.after(request.after(), true, RetainedLog.PAGE_BYTES);
          if (batches == null || batches.isEmpty()) {
            throw new Unavailable("the log after " + request.after() + " was cut during the copy");
          }
          return new RetainedLog.Page(true, batches);
        });
  }

  /** Members copy from the leader, so one that meets damage must let another lead. */
  private <R> R read(Frozen frozen, Supplier<R> page) {
    try {
      return loop.offload(page).await();
    } catch (Damaged e) {
      Unavailable refusal = frozen.source().damage().note(e);
      consensus.handOver();
      throw refusal;
    }
  }

  private Frozen renew(long copy) {
    Frozen frozen =
        copies.computeIfPresent(
            copy, (_, old) -> new Frozen(old.source(), old.rows(), loop.millis() + LEASE_MS));
    if (frozen == null) {
      throw new Unavailable("the copy's lease ran out");
    }
    return frozen;
  }
}
