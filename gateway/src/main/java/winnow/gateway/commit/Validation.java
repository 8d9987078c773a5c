package winnow.gateway.commit;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import winnow.gateway.GatewayTuning;
import winnow.gateway.Refusal;
import winnow.gateway.Refusal.Code;
import winnow.ledger.CommitCalls;
import winnow.ledger.Growth;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.ReferenceDiff;
import winnow.model.SortedIds;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls.Head;
import winnow.model.message.StoreCalls.State;

/**
 * One attempt to validate a commit against the stores. A replica may be behind, so a refusal from
 * here is final only if all its answers are as new as the newest acknowledged TID.
 */
public final class Validation {
  public static final int MAX_IDS_NAMED = 1_000;

  private final HeadLookup inspector;
  private final Api.Transaction transaction;
  private final long nextId;
  private final boolean presumesCreates;
  private final GatewayTuning tuning;

  /** No IdSet: that is slow for ids far apart, and these are still whatever the client sent. */
  private final Map<Code, LongArrayList> faults = new EnumMap<>(Code.class);

  private Growth growth = Growth.NONE;

  Validation(
      HeadLookup inspector,
      Api.Transaction transaction,
      long nextId,
      boolean presumesCreates,
      GatewayTuning tuning) {
    this.presumesCreates = presumesCreates;
    this.inspector = inspector;
    this.transaction = transaction;
    this.nextId = nextId;
    this.tuning = tuning;
  }

  /**
   * In a fiber: the proposal for the ledger, or a {@link Refusal}.
   *
   * @param edits for the transaction's last writes, which stand for {@link EditedObjects}
   * @param pieceOf see {@link Purpose#pieceOf}
   */
  CommitCalls.Propose run(
      RequestKey key, List<CommitCalls.Premise> edits, Optional<IdSet> pieceOf) {
    List<Api.Put> puts = transaction.writes();
    List<Api.Check> checks = transaction.checks();
    long[] expected = expectedIds(transaction);
    long[] versions = new long[expected.length];
    Arrays.setAll(
        versions,
        i -> i < puts.size() ? puts.get(i).version() : checks.get(i - puts.size()).version());

    Head[] heads =
        inspector.inspect(
            Longs.concat(expected, outside(certainLinks(expected), pieceOf)),
            versions,
            puts.size(),
            presumesCreates);
    for (int i = 0; i < expected.length; i++) {
      compare(expected[i], versions[i], heads[i], i < puts.size());
    }
    refuseOnFaults();

    List<Write> writes = new ArrayList<>(puts.size());
    LongArrayList added = new LongArrayList();
    boolean drops = false;
    boolean creates = false;
    long writtenBytes = 0;
    long replacedBytes = 0;
    long replacedRefs = 0;
    for (int i = 0; i < puts.size(); i++) {
      Api.Put put = puts.get(i);
      Head head = heads[i];
      if (i >= puts.size() - edits.size()) {
        writes.add(Write.editing(put.id(), head.refs(), put.refs(), put.body()));
      } else if (put.version() == 0) {
        writes.add(Write.creating(put.id(), put.refs(), put.body()));
      } else {
        writes.add(Write.replacing(put.id(), head.refs(), put.refs(), put.body()));
      }
      ReferenceDiff diff = ReferenceDiff.of(put.id(), head.refs(), put.refs());
      added.addElements(added.size(), diff.added());
      drops |= diff.dropped().length > 0;
      creates |= put.version() == 0;
      replacedRefs += head.refs().length;
      writtenBytes += Write.bytes(put.refs(), put.body().length) + (put.version() == 0 ? 1 : 0);
      replacedBytes += Write.bytes(head.refs(), head.size());
    }
    if (replacedRefs > Api.MAX_REPLACED_REFS) {
      throw HeadLookup.replacesTooMuch();
    }

    // What the commit writes exists, and the ledger watches it anyway.
    long[] linked =
        outside(
            SortedIds.minus(
                SortedIds.of(added.toLongArray()),
                SortedIds.of(Arrays.copyOf(expected, puts.size()))),
            pieceOf);
    Head[] targets = inspector.inspect(linked, new long[0], 0, false);
    for (int i = 0; i < linked.length; i++) {
      if (targets[i].state() != State.PRESENT) {
        fault(Code.DANGLING_REFERENCE, linked[i]);
      }
    }
    refuseOnFaults();
    // A client keeps its upload from the collector by creating an empty object that links it.
    boolean keepsAlive = puts.size() == 1 && puts.getFirst().body().length == 0;
    growth = new Growth(writtenBytes, replacedBytes, added.size(), drops, creates && !keepsAlive);
    return new CommitCalls.Propose(
        new Commit(key, writes, transaction.metadata(), Commit.Parts.NONE, transaction.author()),
        inspector.position(),
        inspector.term(),
        expected,
        versions,
        linked,
        growth.grows(),
        /* rescues= */ false,
        /* byOperator= */ false,
        presumesCreates,
        edits,
        transaction.after());
  }

  private static long[] outside(long[] ids, Optional<IdSet> written) {
    return written.isEmpty()
        ? ids
        : Arrays.stream(ids).filter(id -> !written.get().contains(id)).toArray();
  }

  /** Once it has run. */
  Growth growth() {
    return growth;
  }

  /** The written ids, then the edited, and then the checked. */
  static long[] expectedIds(Api.Transaction transaction) {
    LongArrayList ids = new LongArrayList();
    transaction.writes().forEach(put -> ids.add(put.id()));
    transaction.edits().forEach(edit -> ids.add(edit.id()));
    transaction.checks().forEach(check -> ids.add(check.id()));
    return ids.toLongArray();
  }

  /**
   * What new objects refer to, which is known before any head is. Asked for with the heads, these
   * are sighted by the time that the links are checked, which saves a round trip.
   */
  private long[] certainLinks(long[] expected) {
    LongArrayList links = new LongArrayList();
    for (Api.Put put : transaction.writes()) {
      if (put.version() == 0) {
        if (links.size() + put.refs().length > tuning.linksAskedAhead()) {
          return new long[0];
        }
        links.addElements(links.size(), put.refs());
      }
    }
    return links.isEmpty()
        ? new long[0]
        : SortedIds.minus(SortedIds.of(links.toLongArray()), SortedIds.of(expected));
  }

  private void compare(long id, long version, Head head, boolean written) {
    if (head.state() == State.RECLAIMED) {
      fault(Code.RECLAIMED, id);
    } else if (head.version() != version) {
      fault(Code.CONFLICT, id);
    } else if (written && version == 0 && !mayCreate(id)) {
      fault(Code.INVALID, id);
    }
  }

  private boolean mayCreate(long id) {
    return id < nextId
        && (id >= Ids.FIRST || transaction.requestId().startsWith(Api.OWN_IDS_PREFIX));
  }

  private void fault(Code code, long id) {
    faults.computeIfAbsent(code, _ -> new LongArrayList()).add(id);
  }

  private void refuseOnFaults() {
    // A conflict is the one fault that is worth retrying, so any other is named first.
    for (Code code :
        List.of(Code.INVALID, Code.RECLAIMED, Code.DANGLING_REFERENCE, Code.CONFLICT)) {
      LongArrayList found = faults.get(code);
      if (found != null) {
        long[] ids = SortedIds.of(found.toLongArray());
        String which =
            "object " + ids[0] + (ids.length > 1 ? " (and " + (ids.length - 1) + " more)" : "");
        throw new Refusal(
            code,
            switch (code) {
              case INVALID ->
                  which + " cannot be created: its id was never handed out; get ids from /v1/ids";
              case RECLAIMED -> which + " was reclaimed, and its id cannot be used again";
              case DANGLING_REFERENCE ->
                  "the commit refers to " + which + ", which was reclaimed or never created";
              default ->
                  which + " does not have the version that the commit expects; read it again";
            },
            Arrays.copyOf(ids, Math.min(ids.length, MAX_IDS_NAMED)));
      }
    }
  }
}
