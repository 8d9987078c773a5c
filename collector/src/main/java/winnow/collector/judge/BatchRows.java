package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import winnow.collector.index.past.PastLinks;
import winnow.collector.judge.JudgeCalls.DatedRow;
import winnow.collector.reading.HedgedRound;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/** The rows that have been read for one batch of commits, which many fibers share. */
final class BatchRows {
  private static final int MOST_CHAINS = 32;

  private record PageName(long id, boolean ofReferrers, long tid, long from, int limit) {}

  private final SearchContext context;
  private final Replica replica;
  private final IndexClient copies;
  private final Viewpoint view;
  private final long after;
  private final SharedRounds fetching;
  private final Long2ObjectOpenHashMap<Optional<DatedRow>> rows = new Long2ObjectOpenHashMap<>();
  private final Map<PageName, Promise<PastLinks.Page>> pages = new HashMap<>();
  private final long mostAhead;

  /** Rows that came ahead along a chain, and that no search has asked for. */
  private final IdSet unasked = new IdSet();

  private Set<JudgeCalls.Chain> chains = new LinkedHashSet<>();
  private long weight;
  private long rounds;

  /** For the commits after one, and through that of the context's lens. */
  BatchRows(SearchContext context, long after) {
    replica = context.replica();
    copies = context.copies();
    view = context.view();
    this.after = after;
    this.context = context;
    fetching = new SharedRounds(replica.loop(), this::has, this::fetchRound);
    mostAhead = context.limits().quickRows() / 2;
  }

  /**
   * In a fiber: asks the partitions what there is to look at, and keeps the rows that come along.
   */
  Agenda listEvents() {
    return Agenda.list(context, after, false, this::hold);
  }

  /** How many rows it holds. Many references count as one more. */
  long weight() {
    return weight;
  }

  /** How often it has asked the partitions for rows or for a page. */
  long roundTrips() {
    return rounds + pages.size();
  }

  private void hold(List<DatedRow> arrived, IdSet asked) {
    // A search may have relied on what is there already.
    List<DatedRow> fresh =
        arrived.stream().filter(row -> asked.contains(row.id()) || !has(row.id())).toList();
    fresh.stream().filter(row -> !asked.contains(row.id())).forEach(row -> unasked.add(row.id()));
    hold(fresh);
  }

  private void hold(List<DatedRow> arrived) {
    for (DatedRow row : arrived) {
      rows.put(row.id(), Optional.of(row));
      weight += 1 + row.changes().size() + (row.referents().length + row.referrers().length) / 16;
    }
  }

  boolean has(long id) {
    return id == Ids.ROOT || rows.containsKey(id);
  }

  /** The row must have been fetched. It is empty if it has been purged. */
  Optional<DatedRow> get(long id) {
    return rows.get(id);
  }

  /** Whether the search that asks for this row now is the first, and so must count it. */
  boolean isFirstToAsk(long id) {
    return unasked.remove(id) || !has(id);
  }

  /** Has the next round bring the rows beyond this one too, if it brings this one. */
  void expect(JudgeCalls.Chain chain) {
    if (!has(chain.id()) && unasked.size() < mostAhead && chains.size() < MOST_CHAINS) {
      chains.add(chain);
    }
  }

  /** In a fiber. Returns whether it had to wait. */
  boolean fetch(LongCollection ids) {
    return fetching.await(ids);
  }

  /** Some of a wide row's references at a commit. The first search to ask pays for them. */
  Promise<PastLinks.Page> page(
      long id, boolean ofReferrers, long tid, long from, int limit, SearchMemory.Share memory) {
    return pages.computeIfAbsent(
        new PageName(id, ofReferrers, tid, from, limit),
        _ -> {
          int asRows = 1 + limit / 16;
          memory.take(asRows);
          weight += asRows;
          Viewpoint then = view.through(new Lens(Lens.Side.PAST, tid, 0));
          int partition = Ids.partition(id, replica.partitions());
          return copies.ask(
              new JudgeCalls.GetLinks(partition, then, id, ofReferrers, from, limit), view);
        });
  }

  /**
   * Partitions that had too little room for their hubs' changes then share what the others left. A
   * row that still lacks them serves for its rank and support. A commit that needs more is judged
   * by itself.
   */
  private void fetchRound(IdSet ids) {
    Set<JudgeCalls.Chain> ahead = chains;
    chains = new LinkedHashSet<>();
    IdSet abridged = new IdSet();
    for (JudgeCalls.DatedRows reply : ask(ids, ahead)) {
      hold(reply.unabridged(), ids);
      abridged.addAll(reply.abridged().and(ids));
    }
    if (!abridged.isEmpty()) {
      ask(abridged, Set.of()).forEach(reply -> hold(reply.rows(), abridged));
    }
    ids.forEach(id -> rows.putIfAbsent(id, Optional.empty()));
    replica.counters().get("judge_rounds").increment();
    rounds++;
  }

  private List<JudgeCalls.DatedRows> ask(IdSet ids, Set<JudgeCalls.Chain> ahead) {
    var shares = ids.byPartition(replica.partitions());
    long room = Math.max(0, context.limits().batchChanges() - weight);
    List<Request<JudgeCalls.DatedRows>> requests = new ArrayList<>();
    shares.forEach(
        (to, share) -> {
          var own = ahead.stream().filter(chain -> share.contains(chain.id())).toList();
          requests.add(new JudgeCalls.GetRows(to, view, after, share, own, room / shares.size()));
        });
    return HedgedRound.ask(replica, copies, view, requests);
  }
}
