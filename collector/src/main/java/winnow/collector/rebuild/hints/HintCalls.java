package winnow.collector.rebuild.hints;

import java.util.List;
import winnow.collector.reading.Viewpoint;
import winnow.model.log.CollectorRecord.Lowered;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.RefillCalls;

/** The calls of a flood of supports. */
public final class HintCalls {
  private HintCalls() {}

  /** A copy that lacks supports tells the judge so, again and again until it has them. */
  @RequestId(value = 0x46affe33b44599c3L, cost = Cost.PACED)
  public record WantSupports(int partition) implements Request<Request.Done> {}

  /** Only a copy that serves at this position answers. */
  @RequestId(value = 0xbd1b2111482c1cfeL, cost = Cost.PACED)
  public record GetLack(int partition, long position) implements Request<Lack> {}

  public record Lack(boolean lacksSupports) {}

  /**
   * Has a copy forget any other flood and walk this one.
   *
   * @param marker of the build whose flood it is, or 0 if it mends an index that is in use
   * @param walkers for each partition, the copy that walks it
   */
  @RequestId(value = 0x2ed473dd2222bedbL, cost = Cost.PACED)
  public record Enlist(int partition, long flood, long marker, List<String> walkers)
      implements Request<Enlisted> {}

  /** The name of the walker's memory. One that forgot what it visited could close a cycle. */
  public record Enlisted(long memory) {}

  /** Each id was reached from the parent beside it, and belongs to this level. */
  @RequestId(value = 0xa339bf2f09c14596L, cost = Cost.PACED)
  public record Reach(int partition, long flood, int level, long[] ids, long[] parents)
      implements Request<Request.Done> {}

  public enum Task {
    FIND_LEAVES,
    WALK_A_LEVEL,
    /** In a mend: goes on below the objects of the last level whose supports have been logged. */
    WALK_THE_LOGGED,
    /** In a build: writes the supports that it has found, on every copy. */
    WRITE_SUPPORTS,
    /** The same, at the end of a flood that has not failed. */
    WRITE_THE_LAST
  }

  /**
   * Has a task done. It is repeated until it has a result.
   *
   * @param number rises with each step
   * @param position the copy must have applied the log this far
   * @param level or its complement, for the objects that were put off there
   * @param nextLevel the level of their referents
   * @param siblings this partition's other copies
   */
  @RequestId(value = 0xe50d80ab90146621L, cost = Cost.PACED)
  public record Step(
      int partition,
      long memory,
      long number,
      long position,
      Task task,
      int level,
      int nextLevel,
      List<String> siblings)
      implements Request<Stepping> {}

  public record Stepping(List<Stepped> result) {}

  /**
   * What a step has done.
   *
   * @param unwritten how many supports the walker now holds
   * @param leftOut whether it has ever had no room for a part of a level
   */
  public record Stepped(
      long ids, long[] reachedPartitions, boolean putOff, int unwritten, boolean leftOut) {}

  /**
   * The supports that the walker of a build has found, ascending by id.
   *
   * @param number counts its batches from 1
   */
  @RequestId(value = 0x6379c92adc4d70a6L, cost = Cost.PACED)
  public record SetHints(
      int partition, long marker, long number, long[] ids, long[] parents, boolean isLast)
      implements Request<RefillCalls.Progress> {}

  /** Asks the walker of a mend for so many of its supports, if they hold as of the view's lens. */
  @RequestId(value = 0x96c6fa390ca1f388L, cost = Cost.PACED)
  public record GetLines(int partition, long memory, Viewpoint view, int from, int count)
      implements Request<Lines> {}

  public record Lines(List<Lowered> lines) {}

  /** What the end of a flood tells a walker that lacks supports. */
  public enum Outcome {
    /** The flood failed, or was a build's. */
    NOTHING,
    /** A mend went as far as it could. Another might get further. */
    WALKED,
    /** Another could give it no more supports. */
    FINAL
  }

  /** Has a walker forget the flood. */
  @RequestId(value = 0x6f3dbea7e08690e2L, cost = Cost.PACED)
  public record End(int partition, long memory, Outcome outcome) implements Request<Request.Done> {}
}
