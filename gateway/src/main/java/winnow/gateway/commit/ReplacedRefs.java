package winnow.gateway.commit;

import java.util.Optional;
import java.util.function.LongConsumer;
import winnow.model.message.Api;
import winnow.replica.partition.MemoryTurns;
import winnow.runtime.Heap;
import winnow.runtime.Loop;

/**
 * Bounds the old references that a gateway's commits fetch from the stores. A request's size says
 * nothing of them: a hundred bytes may empty a folder of a million. So a commit takes memory for a
 * guess, and starts again with more if the stores have more. A node's loops share it.
 */
public final class ReplacedRefs {
  /** Each is held as a store gave it, in the commit's splice, and encoded for the ledger. */
  private static final long BYTES_A_REF = 3 * Long.BYTES;

  private static final long REFS_A_PARTITION = 1_024;
  private static final int GROWTH = 8;

  /** Commits that may fetch more queue apart, so that everyday ones never wait behind them. */
  private static final long MANY_REFS = 1 << 17;

  private static final int PARTS_OF_THE_HEAP = 12;
  private static final long LEAST_BYTES = 8 << 20;

  private final MemoryTurns few;
  private final MemoryTurns many;

  /**
   * Edits that search lists keep their turns while they wait for busy stores, so they queue apart
   * too.
   */
  private final MemoryTurns searching;

  public ReplacedRefs(Heap heap) {
    long bytes = Math.max(LEAST_BYTES, heap.part(PARTS_OF_THE_HEAP));
    // The gateway's limit on calls bounds those that wait.
    few = new MemoryTurns(bytes);
    many = new MemoryTurns(bytes);
    searching = new MemoryTurns(bytes / 2);
  }

  /** One validation, and the ledger's answer to it. */
  interface Pass<T> {
    /**
     * Empty if it would have to fetch more than {@code maxRefs} references.
     *
     * @param keepOnly is told how many it still holds before it asks the ledger, where it may wait
     *     for seconds. One that holds many keeps its whole turn, so those still go a few at a time
     */
    Optional<T> within(long maxRefs, LongConsumer keepOnly);
  }

  /** In a fiber: returns the pass's outcome. */
  <T> T run(Loop loop, Api.Transaction transaction, int partitions, Pass<T> pass) {
    MemoryTurns small = searchesAList(transaction) ? searching : few;
    for (long refs = guess(transaction, partitions); ; refs *= GROWTH) {
      long most = Math.min(refs, Api.MAX_REPLACED_REFS);
      Optional<T> outcome =
          (most < MANY_REFS ? small : many)
              .inTurn(
                  loop,
                  BYTES_A_REF * most,
                  keep ->
                      pass.within(
                          most,
                          held -> keep.accept(BYTES_A_REF * (held < MANY_REFS ? held : most))));
      if (outcome.isPresent()) {
        return outcome.get();
      }
    }
  }

  /**
   * What a pass may read of the bodies of the objects that it edits. They count like references.
   */
  static long editedBytes(long maxRefs) {
    return maxRefs < Api.MAX_REPLACED_REFS ? Long.BYTES * maxRefs : Api.MAX_COMMIT_BYTES;
  }

  private static boolean searchesAList(Api.Transaction transaction) {
    return !transaction.edits().isEmpty()
        && transaction.edits().stream()
            .map(NewObjects.of(transaction)::leaveOutOf)
            .anyMatch(edit -> edit.add().length + edit.drop().length > 0);
  }

  /** A write mostly leaves a list about as long as it was. */
  private static long guess(Api.Transaction transaction, int partitions) {
    long refs = REFS_A_PARTITION * Math.clamp(transaction.writes().size(), 1, partitions);
    for (Api.Put put : transaction.writes()) {
      refs += put.version() == 0 ? 0 : put.refs().length;
    }
    return refs;
  }
}
