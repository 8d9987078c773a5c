package winnow.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.model.message.Request;
import winnow.model.message.StoreCalls;
import winnow.replica.ReplicaKind;
import winnow.replica.partition.CopyCalls;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Retries;
import winnow.runtime.RowPage;
import winnow.runtime.Unavailable;
import winnow.store.BulkCalls;
import winnow.store.Totals;
import winnow.store.bulk.ReplicaBackfill;
import winnow.store.objects.Body;

/**
 * Finds out whether one store's copy of a partition can replace all the others, by reading all that
 * a new copy would. It needs no ledger, and runs in a fiber.
 */
public final class CopyReadBack implements ReplicaKind.Source {
  private static final long TIMEOUT_MS = 20_000;
  private static final Retries RETRIES = new Retries(3, _ -> TIMEOUT_MS, _ -> 500);

  private final Loop loop;
  private final Network network;
  private final int partition;
  private final String address;
  private final List<String> holders;
  private boolean anySilent;

  /**
   * @param network of a process that has learnt no topology, since no other is answered by a copy
   *     that waits for the log
   * @param holders all the partition's stores. Each hands over the bodies that its new copy lacks,
   *     before it deletes its old one
   */
  public CopyReadBack(
      Loop loop, Network network, int partition, String address, List<String> holders) {
    this.loop = loop;
    this.network = network;
    this.partition = partition;
    this.address = address;
    this.holders = new ArrayList<>(holders);
  }

  /** Why the copy, which has reached this TID, must not be relied on. */
  public Optional<String> findFault(long tid) {
    try {
      readRows();
      ReplicaBackfill.rehearse(this, partition, tid);
      return Optional.empty();
    } catch (TransferFailure fault) {
      return Optional.of("partition %d at %s %s".formatted(partition, address, fault.getMessage()));
    }
  }

  /** Any fault ends the reading with a {@link TransferFailure}. */
  @Override
  public <R> R ask(Request<R> request) {
    try {
      R answer = RETRIES.ask(network, address, request);
      if (answer instanceof BulkCalls.Objects objects) {
        objects.versions().stream()
            .filter(it -> !objects.lost().contains(it.item().id()))
            .forEach(this::requireSoundBody);
      }
      return answer;
    } catch (Unavailable e) {
      throw new TransferFailure("cannot be read, and may be damaged (" + e.getMessage() + ")");
    }
  }

  private void readRows() {
    long attempt = loop.random().nextLong();
    if (Totals.isImporting(ask(new CopyCalls.Begin(partition, attempt)).seed().getFirst())) {
      throw new TransferFailure("has not seen the end of an import, and may lack its objects");
    }
    byte[] from = {};
    do {
      from = ask(new CopyCalls.ListRows(partition, attempt, from, RowPage.pastAllKeys())).next();
    } while (from.length > 0);
    ask(new CopyCalls.End(partition, attempt));
  }

  private void requireSoundBody(BulkCalls.Version version) {
    if (Body.checksum(version.item().body()) == version.checksum()) {
      return;
    }
    var request = new StoreCalls.FetchBody(partition, version.item().id(), version.version());
    var answers = network.canvass(holders, request, TIMEOUT_MS);
    // A silent store would be waited for once for each damaged body.
    anySilent |= holders.retainAll(answers.keySet());
    // If every store's copy is damaged, giving some of them up loses nothing.
    boolean allKeepIt =
        !anySilent && answers.values().stream().noneMatch(StoreCalls.Fetched::freed);
    if (!allKeepIt
        && answers.values().stream()
            .noneMatch(it -> !it.freed() && Body.checksum(it.body()) == version.checksum())) {
      throw new TransferFailure(
          "lacks the body of object %d, and no store that answers has that version"
              .formatted(request.id()));
    }
  }
}
