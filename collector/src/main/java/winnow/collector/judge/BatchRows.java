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
import java.util.stream.IntStream;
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
import winnow.runtime.Unavailable;

/**
 * The rows that have been read for one batch of commits. Many fibers ask at once, and all that they
 * lack is fetched in one round of calls, so a batch takes as many rounds as its deepest search.
 */
final class BatchRows {
  /** Ids are handed out in order, so however many partitions there are, about so many are busy. */
  private static final int BUSY_PARTITIONS = 16;

  private static final int MOST_CHAINS = 32;

  private record PageName(long id, boolean ofReferrers, long tid, long from, int limit) {}

  private final Replica replica;
  private final IndexClient copies;
  private final Viewpoint view;
  private final long after;
  private final int judgedEvents;
  private final Long2ObjectOpenHashMap<Optional<DatedRow>> rows = new Long2ObjectOpenHashMap<>();
  private final Map<PageName, Promise<PastLinks.Page>> pages = new HashMap<>();
  private final Long2ObjectOpenHashMap<JudgeCalls.Sketch> sketches = new Long2ObjectOpenHashMap<>();
  private final long mostAhead;

  /** Rows that came ahead along a chain, and that no search has asked for. */
  private final IdSet unasked = new IdSet();

  private Set<JudgeCalls.Chain> chains = new LinkedHashSet<>();
  private IdSet wanted = new IdSet();
  private IdSet glanced = new IdSet();
  private Promise<Boolean> nextRound = new Promise<>();
  private boolean fetching;
  private long weight;
  private long rounds;

  /** For the commits after one, and through that of the context's lens. */
  BatchRows(SearchContext context, long after) {
    replica = context.replica();
    copies = context.copies();
    view = context.view();
    this.after = after;
    judgedEvents = context.limits().sweeping().judgedEvents();
    mostAhead = context.limits().quickRows() / 2;
  }

  /**
   * In a fiber: asks the partitions what there is to look at, and keeps the rows that come along.
   */
  Agenda listEvents(boolean everyDrop) {
    int enough = Math.ceilDiv(judgedEvents, Math.min(replica.partitions(), BUSY_PARTITIONS));
    List<Request<JudgeCalls.Events>> requests = new ArrayList<>();
    for (int to : partitionsToAsk()) {
      requests.add(new JudgeCalls.GetEvents(to, view, after, enough, everyDrop));
    }
    Agenda agenda = new Agenda(view.lens().asOf());
    for (JudgeCalls.Events events : HedgedRound.ask(replica, copies, view, requests)) {
      agenda.add(events);
      hold(events.rows());
    }
    return agenda;
  }

  private int[] partitionsToAsk() {
    boolean few = replica.partitions() <= replica.tuning(JudgeTuning.STANDARD).askAllUpTo();
    Optional<int[]> written =
        few ? Optional.empty() : replica.partitionsWritten(after, view.lens().asOf());
    return written.orElseGet(() -> IntStream.range(0, replica.partitions()).toArray());
  }

  /** How many rows it holds. Many references count as one more. */
  long weight() {
    return weight;
  }

  /** How often it has asked the partitions for rows or for a page. */
  long roundTrips() {
    return rounds + pages.size();
  }

  private void hold(JudgeCalls.DatedRows reply, IdSet asked) {
    // A search may have relied on what is there already.
    List<DatedRow> fresh =
        reply.rows().stream()
            .filter(row -> asked.contains(row.id()) || !hasOrSketches(row.id()))
            .toList();
    fresh.stream().filter(row -> !asked.contains(row.id())).forEach(row -> unasked.add(row.id()));
    hold(fresh);
    reply.sketches().forEach(sketch -> sketches.put(sketch.id(), sketch));
    weight += reply.sketches().size();
    replica.counters().get("judge_sketches").add(reply.sketches().size());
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

  /** It is there only while the row is not. */
  Optional<JudgeCalls.Sketch> sketch(long id) {
    return has(id) ? Optional.empty() : Optional.ofNullable(sketches.get(id));
  }

  boolean hasOrSketches(long id) {
    return has(id) || sketches.containsKey(id);
  }

  /** The row must have been fetched. It is empty if it has been purged. */
  Optional<DatedRow> get(long id) {
    return rows.get(id);
  }

  /** Whether the search that asks for this row now is the first, and so must count it. */
  boolean isFirstToAsk(long id) {
    return unasked.remove(id) || !hasOrSketches(id);
  }

  /** Has the next round bring the rows beyond this one too, if it brings this one. */
  void expect(JudgeCalls.Chain chain) {
    if (!hasOrSketches(chain.id()) && unasked.size() < mostAhead && chains.size() < MOST_CHAINS) {
      chains.add(chain);
    }
  }

  /** In a fiber. Returns whether it had to wait. */
  boolean fetch(LongCollection ids, boolean sketchesDo) {
    boolean lacking = false;
    for (var each = ids.iterator(); each.hasNext(); ) {
      long id = each.nextLong();
      if (!(sketchesDo ? hasOrSketches(id) : has(id))) {
        (sketchesDo ? glanced : wanted).add(id);
        lacking = true;
      }
    }
    if (lacking) {
      Promise<Boolean> round = nextRound;
      if (!fetching) {
        fetching = true;
        replica.loop().spawn(this::fetchRounds);
      }
      round.await();
    }
    return lacking;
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

  private void fetchRounds() {
    while (!wanted.isEmpty() || !glanced.isEmpty()) {
      IdSet onlyGlanced = glanced.without(wanted);
      wanted.addAll(glanced);
      glanced = new IdSet();
      IdSet ids = new IdSet();
      wanted.forEach(
          id -> {
            if (!has(id)) {
              ids.add(id);
            }
          });
      Promise<Boolean> round = nextRound;
      Set<JudgeCalls.Chain> ahead = chains;
      chains = new LinkedHashSet<>();
      wanted = new IdSet();
      nextRound = new Promise<>();
      try {
        List<Request<JudgeCalls.DatedRows>> requests = new ArrayList<>();
        ids.byPartition(replica.partitions())
            .forEach(
                (to, share) ->
                    requests.add(
                        new JudgeCalls.GetRows(
                            to,
                            view,
                            after,
                            share,
                            share.and(onlyGlanced),
                            ahead.stream().filter(it -> share.contains(it.id())).toList())));
        HedgedRound.ask(replica, copies, view, requests).forEach(reply -> hold(reply, ids));
        ids.forEach(
            id -> {
              if (!(onlyGlanced.contains(id) && sketches.containsKey(id))) {
                rows.putIfAbsent(id, Optional.empty());
              }
            });
        replica.counters().get("judge_rounds").increment();
        rounds++;
        round.complete(true);
      } catch (Unavailable e) {
        round.fail(e);
      }
      // The fibers that it has woken say what they need next.
      replica.loop().giveWay();
    }
    fetching = false;
  }
}
