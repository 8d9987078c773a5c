package winnow.collector.search.spread;

import java.util.List;
import winnow.collector.search.Edges;
import winnow.collector.search.SearchCalls.Followed;
import winnow.collector.search.chain.ChainSampler;
import winnow.model.IdSet;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What a flood's coordinator and workers ask a worker. Each may safely arrive twice. */
final class SpreadCalls {
  /** A worker counts as lost once so many calls to it have failed in a row. */
  static final int ATTEMPTS = 3;

  static final long RETRY_MS = 50;

  private SpreadCalls() {}

  /** Looks for floods that an earlier sweep has left. {@code run} is the asker's. */
  @RequestId(value = 0x5bea9ba4ffa5b38eL, cost = Cost.PACED)
  record Find(int partition, Plan.Name name, long run) implements Request<Found> {}

  record Found(List<Plan> plans) {}

  /**
   * Makes a worker.
   *
   * @param ids the objects that are known to be dead, which it will not visit
   * @param isFence whether those are instead the only ones that it may visit
   */
  @RequestId(value = 0x4301538f55c9acb2L, cost = Cost.PACED)
  record Enlist(int partition, IdSet ids, boolean isFence) implements Request<Enlisted> {}

  record Enlisted(long worker) {}

  /**
   * Keeps the worker going. It carries the plan until the worker has confirmed that.
   *
   * @param mostWaiting the greatest {@link Report#waiting} of the poll before
   * @param surveys whether the flood has turned out to be on a long chain
   * @param cutShort whether it is to visit nothing more, and to count what it is sent as spared
   */
  @RequestId(value = 0x37dd6c96e1b1c0c5L, cost = Cost.PACED)
  record Poll(
      int partition,
      long worker,
      List<Plan> plan,
      long mostWaiting,
      boolean surveys,
      boolean cutShort)
      implements Request<Report> {}

  /**
   * How a worker is doing, under the plan of this sweep and version.
   *
   * @param changes rises whenever it is given more to do
   * @param idle it has nothing to visit, and all that it sent has been acknowledged
   * @param waiting ids that it has yet to visit, or is visiting
   * @param bytes about how much memory it holds for a flood down the supports
   * @param unreachable the workers that it cannot deliver to
   * @param halted empty, or one reply that says why the flood must end early
   */
  record Report(
      long sweep,
      long version,
      long changes,
      boolean idle,
      long visited,
      long waiting,
      long depth,
      Effort effort,
      long bytes,
      long[] unreachable,
      List<Followed> halted,
      ChainSampler.News news) {
    /** The answer of a copy that no longer has the worker. No plan has version 0. */
    static Report ofNoWorker() {
      return new Report(
          0,
          0,
          0,
          false,
          0,
          0,
          0,
          new Effort(0, 0),
          0,
          new long[0],
          List.of(),
          ChainSampler.News.none());
    }

    boolean isOfNoWorker() {
      return version == 0;
    }
  }

  /** Ids of the receiver's partitions. The sets mean what they do in {@link Followed}. */
  @RequestId(value = 0x30c8227e636f0bbfL, cost = Cost.PACED)
  record Deliver(
      int partition,
      long worker,
      long depth,
      IdSet leads,
      IdSet ids,
      IdSet aside,
      List<Edges> edges)
      implements Request<Request.Done> {}

  /** The sets that a worker ends with. */
  enum Part {
    VISITED,
    SPARED,
    ASIDE,
    /** What it took to be dead without visiting it. */
    PRESUMED
  }

  /** Reads one of the sets from an id on. */
  @RequestId(value = 0xde9442539f46ea92L, cost = Cost.PACED)
  record Fetch(int partition, long worker, Part part, long from) implements Request<Page> {
    static Fetch nothing(Plan.Contact worker) {
      return new Fetch(worker.host(), worker.id(), Part.PRESUMED, Long.MAX_VALUE);
    }
  }

  /** Only the first page of what was visited has the {@code shared} pairs. */
  record Page(long changes, IdSet ids, boolean last, long[] shared, long due) {}

  /** Rests the worker if it still serves this sweep, and drops it unless it may be of use. */
  @RequestId(value = 0x3065a20d18398d23L, cost = Cost.PROMPT)
  record Dismiss(int partition, long worker, long sweep, boolean keepMarks)
      implements Request<Request.Done> {}
}
