package winnow.collector.index;

import java.util.ArrayList;
import java.util.List;
import winnow.collector.analyser.Share;
import winnow.collector.analyser.Use;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.codec.Codec;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.OfBuild;
import winnow.model.log.JudgeRecord.Verdict;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * Brings a newly built copy from its build's base to its marker. The shares of the window's commits
 * wait in its rows, and each goes in the same save as its effects, so a restart goes on from there.
 * In a partial build, batches of marks follow them.
 */
public final class WindowReplay {
  /** The counter of the commits that the node has replayed. */
  public static final String SHARES_REPLAYED = "index_shares_replayed";

  private static final char KIND = 'p';

  /** In place of a TID. The shares of judged commits wait there, to tell their marks' tops. */
  private static final long JUDGED = 0;

  private static final Codec<Share> SHARES = Codec.of(Share.class);
  private static final Codec<MarkBatch> BATCHES = Codec.of(MarkBatch.class);
  private static final int USES_A_SLICE = 512;
  private static final int BYTES_A_READ = 1 << 14;

  /** One commit's encoded share, or a batch of marks. Those are numbered on from the marker. */
  public record Step(long tid, byte[] share) {
    public static Step of(long tid, Share share) {
      if (share instanceof Share.Judgement(Verdict batch)) {
        OfBuild build = batch.ofBuild();
        return new Step(
            tid,
            BATCHES.encode(
                new MarkBatch(
                    batch.sizes(), batch.orphans(), build.madeUp(), build.formerParents())));
      }
      return new Step(tid, SHARES.encode(share));
    }
  }

  /** What a partition needs of a {@link Verdict} on lost marks. */
  record MarkBatch(
      List<JudgeRecord.Size> sizes,
      List<JudgeRecord.Orphans> orphans,
      IdSet madeUp,
      ReferenceSet formerParents) {}

  private final Replica replica;
  private long uses;

  private WindowReplay(Replica replica) {
    this.replica = replica;
  }

  /** In a fiber, before the copy follows the log. */
  public static void run(Replica replica, Index index) {
    WindowReplay replay = new WindowReplay(replica);
    for (List<Step> steps = after(0, replica.rows());
        !steps.isEmpty();
        steps = after(steps.getLast().tid(), replica.rows())) {
      for (Step step : steps) {
        replay.apply(index, step);
        replica.rows().delete(Keys.of(KIND, step.tid()));
        replica.counters().get(SHARES_REPLAYED).increment();
      }
    }
    replay.forgetJudgedShares();
  }

  static void store(List<Step> steps, Rows rows) {
    steps.forEach(step -> rows.put(Keys.of(KIND, step.tid()), step.share()));
  }

  static boolean isUnfinished(KeyValueReader rows) {
    return !after(0, rows).isEmpty();
  }

  /** The next few. */
  private static List<Step> after(long tid, KeyValueReader rows) {
    List<Step> steps = new ArrayList<>();
    try (KeyValueReader.Scan scan = rows.scan(Keys.of(KIND, tid + 1), Keys.after(KIND))) {
      for (long bytes = 0; bytes < BYTES_A_READ && scan.next(); ) {
        steps.add(new Step(Keys.number(scan.key(), 0), scan.value()));
        bytes += steps.getLast().share().length;
      }
    }
    return steps;
  }

  private void apply(Index index, Step step) {
    if (step.tid() > index.marks().builtAt()) {
      replica.pace(0);
      index.marks().restore(BATCHES.decode(step.share()), this::judgedUses);
    } else {
      index.replay(step.tid(), (Share.Uses) SHARES.decode(step.share()), this::pace);
      if (step.tid() <= index.marks().judged().through()) {
        replica.rows().put(Keys.of(KIND, JUDGED, step.tid()), step.share());
      }
    }
  }

  private Iterable<Use> judgedUses(long tid) {
    byte[] share = replica.rows().get(Keys.of(KIND, JUDGED, tid));
    return share == null ? List.of() : ((Share.Uses) SHARES.decode(share)).uses();
  }

  private void forgetJudgedShares() {
    byte[] from = Keys.of(KIND, JUDGED);
    while (true) {
      List<byte[]> keys = new ArrayList<>();
      try (KeyValueReader.Scan scan = replica.rows().scan(from, Keys.of(KIND, JUDGED + 1))) {
        while (keys.size() < USES_A_SLICE && scan.next()) {
          keys.add(scan.key());
        }
      }
      if (keys.isEmpty()) {
        return;
      }
      keys.forEach(replica.rows()::delete);
      from = keys.getLast();
      replica.pace(0);
    }
  }

  /** The copy may be saved meanwhile, in the middle of a commit. Nobody reads it yet. */
  private void pace() {
    if (++uses % USES_A_SLICE == 0) {
      replica.pace(0);
    }
  }
}
