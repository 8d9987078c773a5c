package winnow.collector.judge;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.log.CollectorRecord.Lowered;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Has the judge log supports that others have found, between two commits. Only the judge may change
 * the support of a living object, since it relies on them while it works.
 */
public final class SupportLog {
  private record Job(Function<Viewpoint, List<Lowered>> lines, long run, Promise<Long> tookMs) {}

  private final Replica replica;
  private final IndexClient copies;
  private final int recordIds;
  private @Nullable Job waiting;

  /**
   * The name of the last verdict that this judge knows of, and how often another's came between.
   */
  private long lastName;

  private long breaks;

  SupportLog(Replica replica, IndexClient copies, CollectorTuning limits) {
    this.replica = replica;
    this.copies = copies;
    recordIds = limits.paging().recordIds();
  }

  /**
   * The supports of one flood. Another judge may have logged those of another, so that ends it. So
   * does a {@link Reseating}, which may move what the flood has reached below what it has not.
   */
  public final class Run {
    private final long name = breaks;

    private Run() {}

    /**
     * In a fiber: returns once this copy has applied the lines, and how long the judge took.
     *
     * @param lines runs while the judge waits. As of its lens, each line's support must refer to
     *     its object. Those whose support has a mark or too high a rank are left out
     */
    public long log(Function<Viewpoint, List<Lowered>> lines) {
      Job job = new Job(lines, name, new Promise<>());
      waiting = job;
      return job.tookMs().await();
    }
  }

  /** In a fiber, and for one caller at a time: waits until the judge is between two commits. */
  public Run begin() {
    new Run().log(_ -> List.of());
    return new Run();
  }

  /** The judge goes on from this verdict. */
  void resume(Verdicts verdicts) {
    breaks += verdicts.last().name() == lastName ? 0 : 1;
  }

  /** The judge has logged none since this verdict. */
  void rest(Verdicts verdicts) {
    breaks += verdicts.takeReseated() ? 1 : 0;
    lastName = verdicts.last().name();
  }

  /** This copy does not judge now. */
  void refuse() {
    Job job = waiting;
    waiting = null;
    if (job != null) {
      job.tookMs().fail(new Unavailable("this copy does not judge now"));
    }
  }

  /** In the judge's fiber, while no attempt at the next commit has logged ranks. */
  void serve(Verdicts verdicts) {
    breaks += verdicts.takeReseated() ? 1 : 0;
    Job job = waiting;
    waiting = null;
    if (job == null) {
      return;
    }
    long beganMs = replica.loop().millis();
    try {
      if (job.run() != breaks) {
        throw new Unavailable("supports have been given by another judge, or to many objects");
      }
      long position = replica.position();
      var lens = new Lens(Lens.Side.LIVING, verdicts.last().through(), 0);
      var view = new Viewpoint(position, position, false, 0, lens);
      for (List<Lowered> some : Lists.partition(sound(job.lines().apply(view), view), recordIds)) {
        verdicts.addLines(0, List.copyOf(some));
      }
      job.tookMs().complete(replica.loop().millis() - beganMs);
    } catch (Unavailable e) {
      job.tookMs().fail(e);
      verdicts.requireLast();
    }
  }

  private List<Lowered> sound(List<Lowered> lines, Viewpoint view) {
    IdSet fallen =
        new SupportCheck(
                replica,
                copies.forOneSweep().waitingTimes(Round.TIMEOUTS),
                view,
                JudgeCalls.Trust.NONE)
            .fallenAmong(
                lines.stream()
                    .map(line -> new JudgeCalls.Resting(line.support(), line.rank()))
                    .distinct()
                    .toList());
    return lines.stream().filter(line -> !fallen.contains(line.support())).toList();
  }
}
