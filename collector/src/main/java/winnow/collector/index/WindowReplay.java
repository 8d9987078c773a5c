package winnow.collector.index;

import java.util.List;
import java.util.Optional;
import winnow.collector.analyser.Share;
import winnow.model.codec.Codec;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Brings a newly built copy from its build's base to its marker. The shares of the window's commits
 * wait in its rows, and each goes in the same save as its effects, so a restart goes on from there.
 */
public final class WindowReplay {
  private static final char KIND = 'p';
  private static final Codec<Share> SHARES = Codec.of(Share.class);
  private static final int USES_A_SLICE = 512;

  /** One commit's encoded share. */
  public record Step(long tid, byte[] share) {
    public static Step of(long tid, Share share) {
      return new Step(tid, SHARES.encode(share));
    }
  }

  private final Replica replica;
  private long uses;

  private WindowReplay(Replica replica) {
    this.replica = replica;
  }

  /** In a fiber, before the copy follows the log. */
  public static void run(Replica replica, Index index) {
    WindowReplay replay = new WindowReplay(replica);
    for (Optional<Step> next = firstAfter(0, replica.rows()); next.isPresent(); ) {
      long tid = next.get().tid();
      index.replay(tid, (Share.Uses) SHARES.decode(next.get().share()), replay::pace);
      replica.rows().delete(Keys.of(KIND, tid));
      replica.counters().get("index_shares_replayed").increment();
      next = firstAfter(tid, replica.rows());
    }
  }

  static void store(List<Step> steps, Rows rows) {
    steps.forEach(step -> rows.put(Keys.of(KIND, step.tid()), step.share()));
  }

  static boolean isUnfinished(KeyValueReader rows) {
    return firstAfter(0, rows).isPresent();
  }

  private static Optional<Step> firstAfter(long tid, KeyValueReader rows) {
    try (KeyValueReader.Scan scan = rows.scan(Keys.of(KIND, tid + 1), Keys.after(KIND))) {
      return scan.next()
          ? Optional.of(new Step(Keys.number(scan.key(), 0), scan.value()))
          : Optional.empty();
    }
  }

  /** The copy may be saved meanwhile, in the middle of a commit. Nobody reads it yet. */
  private void pace() {
    if (++uses % USES_A_SLICE == 0) {
      replica.paceIdly();
    }
  }
}
