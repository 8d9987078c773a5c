package winnow.gateway.read;

import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.gateway.NewestPosition;
import winnow.gateway.Scatter;
import winnow.model.Role;
import winnow.model.log.Write;
import winnow.model.message.LedgerCalls.Newest;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Stored;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/**
 * Asks the stores for their newest versions while the leader is still being asked for the snapshot.
 * A copy may be behind that snapshot or ahead of it, so the leader's answer decides which to keep.
 */
final class EarlyRead {
  /** An answer may be thrown away, so large objects are not read early. */
  private static final long MAX_BYTES = 256 << 10;

  private record Seen(Stored object, long position) {}

  private final Cluster cluster;
  private final long term;
  private final int[] which;
  private final Promise<List<Optional<Seen>>> answers;

  /** In a fiber. Sends the questions, for the ids at these indexes. There is at least one. */
  EarlyRead(Loop loop, Cluster cluster, long[] all, int[] which, long maxBytes, boolean whole) {
    this.cluster = cluster;
    term = cluster.topology().term();
    this.which = which;
    long[] ids = Arrays.stream(which).mapToLong(i -> all[i]).toArray();
    long bytesEach = Math.min(maxBytes, MAX_BYTES) / ids.length;
    Scatter.Question<Optional<Seen>> question =
        (partition, own, _) ->
            ask(
                new StoreCalls.Read(
                    partition, 0, Long.MAX_VALUE, own, bytesEach * own.length, whole));
    answers = loop.fork(() -> Scatter.ask(loop, cluster.topology().partitions(), ids, question));
  }

  private List<Optional<Seen>> ask(StoreCalls.Read read) {
    StoreCalls.NewestRead answer = cluster.askCopy(Role.STORE, new StoreCalls.ReadNewest(read));
    return answer.result() instanceof StoreCalls.Found found
        ? found.objects().stream().map(it -> Optional.of(new Seen(it, answer.position()))).toList()
        : Collections.nCopies(read.ids().length, Optional.empty());
  }

  /**
   * In a fiber: fills the gaps in {@code known} with those answers that are of the newest snapshot,
   * as far as they fit in {@code maxBytes}. "Reclaimed" has no version, and may be from after that
   * snapshot has left the window, so it is asked again.
   */
  void addConfirmed(NewestPosition.Located located, @Nullable Stored[] known, long maxBytes) {
    Newest newest = located.newest();
    // What was asked in another term may have been answered from a history that is now lost.
    if (newest.term() != term || located.lastImport().open()) {
      return;
    }
    if (Arrays.stream(which).allMatch(i -> known[i] != null)) {
      return;
    }

    Iterator<Optional<Seen>> all = answers.await().iterator();
    for (int i : which) {
      Seen seen = all.next().orElse(null);
      if (seen != null
          && known[i] == null
          && seen.object().state() != StoreCalls.State.RECLAIMED
          && seen.position() >= located.settled().applyAsLong(i)
          && seen.object().version() <= newest.lastCommit()) {
        maxBytes -= Write.bytes(seen.object().refs(), seen.object().body().length);
        known[i] = maxBytes < 0 ? null : seen.object();
      }
    }
  }
}
