package winnow.collector.search;

import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;

/**
 * What a flood has yet to visit in one partition. Leads go first. The rest goes round in the order
 * of the ids, so that a block has gathered all it can by the time that it is read again.
 */
public final class Inbox {
  private static final int LEAST_BUDGET = 256;

  /** The requests in flight visit about this fraction of what is visited already. */
  private static final int GROWTH_DIVISOR = 4;

  private final int partition;
  private final IdSet leads = new IdSet();
  private final EdgeQueue edges;
  private IdSet fence = new IdSet();

  /** The ids from {@link #turn} on, and those below it, which wait for the next time round. */
  private IdSet ahead = new IdSet();

  private IdSet behind = new IdSet();
  private long turn;
  private long trail;

  public Inbox(int partition) {
    this.partition = partition;
    edges = new EdgeQueue(partition);
  }

  /** Requests start small and grow, so that a flood that could end early does not run far past. */
  public static int budget(long visited, int requests, CollectorTuning limits) {
    long share = visited / GROWTH_DIVISOR / requests;
    return (int) Math.min(Math.max(share, LEAST_BUDGET), limits.followRows());
  }

  public void add(IdSet ids) {
    ids.forEachWord((word, mask) -> (word * Long.SIZE < turn ? behind : ahead).addWord(word, mask));
  }

  public void add(Edges more) {
    edges.add(more);
  }

  public void addLeads(IdSet ids) {
    leads.addAll(ids);
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  public long size() {
    return leads.size() + ahead.size() + behind.size() + edges.size();
  }

  /** The next request. It must be {@link #answered} before another is taken. */
  public SearchCalls.Follow take(
      Viewpoint view, SearchCalls.Walker walker, SearchCalls.Along along, int budget) {
    IdSet ids = ahead.take(budget);
    if (ahead.isEmpty()) {
      ahead = behind;
      behind = new IdSet();
      turn = 0;
    } else {
      turn = Ids.block(ids.last()) << Ids.BLOCK_BITS;
    }
    IdSet fenceOnce = fence;
    fence = new IdSet();
    return new SearchCalls.Follow(
        partition,
        view,
        walker,
        along,
        trail,
        fenceOnce,
        leads.take(budget),
        ids,
        edges.take(budget),
        budget);
  }

  public void answered(SearchCalls.Followed reply) {
    trail = reply.trail();
    add(reply.left());
  }

  /** Before the first request. */
  public void fence(IdSet ids) {
    fence = ids;
  }

  /** Removes and returns all that waits. */
  public IdSet drain() {
    IdSet all = leads.take(Integer.MAX_VALUE);
    all.addAll(ahead.take(Integer.MAX_VALUE));
    all.addAll(behind.take(Integer.MAX_VALUE));
    edges.drainTo(all);
    turn = 0;
    return all;
  }

  void skip(IdSet ids) {
    leads.removeAll(ids);
    ahead.removeAll(ids);
    behind.removeAll(ids);
  }
}
