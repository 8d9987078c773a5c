package winnow.collector.judge;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.index.past.Dates;
import winnow.collector.index.trash.Drafts;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Reading;
import winnow.collector.search.Sketcher;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Rank;
import winnow.replica.Replica;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** Answers the judge from one partition's rows and dates. It changes nothing. */
public final class JudgeService {
  /**
   * A scan also ends after so many pages for each event of a pass. Hubs have one in every commit.
   */
  private static final int PAGES_AN_EVENT = 2;

  /** And after it has read so many rows for each. */
  private static final int ROWS_AN_EVENT = 4;

  private static final int NEIGHBOURS_AN_EVENT = 4;

  private final Replica replica;
  private final Index index;
  private final BooleanSupplier orphansInUse;

  private JudgeService(Replica replica, Index index, BooleanSupplier orphansInUse) {
    this.replica = replica;
    this.index = index;
    this.orphansInUse = orphansInUse;
  }

  public static void serve(
      Replica replica, Index index, IndexClient copies, BooleanSupplier orphansInUse) {
    JudgeService service = new JudgeService(replica, index, orphansInUse);
    Network network = replica.network();
    int partition = replica.partition();
    long timeoutMs = index.limits().sweeping().quickTimeoutMs();
    network.serve(
        JudgeCalls.Questions.class, partition, ask -> Round.passOn(replica, ask, timeoutMs));
    network.serve(JudgeCalls.GetEvents.class, partition, ask -> service.new EventScan(ask).run());
    network.serve(JudgeCalls.GetRows.class, partition, service::rows);
    network.serve(JudgeCalls.GetLinks.class, partition, service::links);
    network.serve(
        JudgeCalls.GetSpans.class, partition, ask -> new ReferrerSpans(replica, index, ask).read());
    network.serve(JudgeCalls.FindGone.class, partition, service::gone);
    network.serve(JudgeCalls.GetTouched.class, partition, service::touched);
    network.serve(JudgeCalls.GetSupports.class, partition, service::supports);
    network.serve(JudgeCalls.FindFallen.class, partition, service::fallen);
    network.serve(
        JudgeCalls.FindUnseated.class,
        partition,
        ask ->
            new JudgeCalls.Unseated(
                new SupportCheck(replica, copies.forOneSweep(), ask.view(), ask.trust())
                    .unseatedAmong(ask.ids())));
    network.serve(
        JudgeCalls.FindRaises.class,
        partition,
        ask ->
            Raises.find(
                new RowSource(replica, copies.forOneSweep(), index.limits(), ask.view(), 0),
                ask.ids(),
                ask.room()));
    network.serve(JudgeCalls.GetSketches.class, partition, service::sketches);
    network.serve(JudgeCalls.GetChains.class, partition, service::chains);
  }

  /**
   * One pass over the unjudged commits' dates. Its time and memory are bounded even inside a
   * commit: one that takes too many events or rows is left to be judged by itself.
   */
  private final class EventScan {
    private final JudgeCalls.GetEvents request;
    private final Reading reading;
    private final LongArrayList tids = new LongArrayList();
    private final LongArrayList ids = new LongArrayList();
    private final LongArrayList creators = new LongArrayList();
    private final IntArrayList created = new IntArrayList();

    /** The first rows that it has read, which spares hubs and events a second reading. */
    private final Long2ObjectMap<Row> read = new Long2ObjectOpenHashMap<>();

    /** Objects that were cut off or linked again, so that the judge will walk all round them. */
    private final IdSet walked = new IdSet();

    private long rowsRead;

    EventScan(JudgeCalls.GetEvents request) {
      this.request = request;
      reading = new Reading(replica, index, request.view());
    }

    JudgeCalls.Events run() {
      long through = request.view().lens().asOf();
      if (!request.everyDrop()) {
        index.past().extendTo(through);
        index.awaitPast(request.after());
        through = Math.min(through, index.past().epochEnd());
      }
      int most = request.enough();
      int mostPages = PAGES_AN_EVENT * index.limits().sweeping().judgedEvents();
      long tid = 0;
      int earlier = 0;
      int passed = 0;
      long mostRows = (long) ROWS_AN_EVENT * index.limits().sweeping().judgedEvents();
      long readEarlier = 0;
      Predicate<Dates.Page> fits =
          request.everyDrop() ? _ -> true : index.past().withinEveryEpoch();
      for (List<Dates.Page> pages = index.dates().first(request.after(), through, most);
          !pages.isEmpty();
          pages = index.dates().next(pages.getLast(), through, most)) {
        for (Dates.Page page : pages) {
          boolean isFull =
              !fits.test(page) || ids.size() >= most || passed >= mostPages || rowsRead >= mostRows;
          if (page.tid() != tid && isFull) {
            return reply(page.tid() - 1, 0);
          }
          passed++;
          earlier = page.tid() == tid ? earlier : ids.size();
          readEarlier = page.tid() == tid ? readEarlier : rowsRead;
          tid = page.tid();
          note(page);
          if (ids.size() - earlier > request.mostOfOne()
              || rowsRead - readEarlier > Math.max(mostRows, index.limits().commitLooks())) {
            tids.size(earlier);
            ids.size(earlier);
            return reply(tid - 1, tid);
          }
        }
      }
      return reply(through, 0);
    }

    private void note(Dates.Page page) {
      if (page.created() > 0) {
        creators.add(page.tid());
        created.add(page.created());
      }
      for (Dates.Change change : page.changes()) {
        if (change.adrift() || (request.everyDrop() && change.referrers().dropped().length > 0)) {
          add(change.tid(), change.id());
        } else if (!request.everyDrop()
            && change.id() != Ids.ROOT
            && change.references() > 0
            && !index.marks().isHarmless(change)) {
          note(change);
        }
      }
    }

    private void note(Dates.Change change) {
      Row row = read.get(change.id());
      if (row == null) {
        row = stored(change.id(), reading);
        if (++rowsRead <= request.mostWeight()) {
          read.put(row.id(), row);
        }
      }
      if (reading.isMarked(row)) {
        if (change.referrers().added().length + change.referents().added().length > 0) {
          add(change.tid(), change.id());
          walked.add(change.id());
        }
      } else if (change.dropsSupport(row.hints().support())) {
        add(change.tid(), change.id());
        if (change.referrers().added().length == 0) {
          walked.add(change.id());
        }
      }
    }

    private void add(long tid, long id) {
      tids.add(tid);
      ids.add(id);
    }

    private JudgeCalls.Events reply(long through, long large) {
      // If it ends early, other partitions may end earlier still.
      boolean isWhole =
          !request.everyDrop() && Math.max(through, large) == request.view().lens().asOf();
      IdSet own = isWhole ? IdSet.of(ids.toLongArray()) : new IdSet();
      return new JudgeCalls.Events(
          through,
          large,
          tids.toLongArray(),
          ids.toLongArray(),
          creators.toLongArray(),
          created.toIntArray(),
          withNeighbours(own),
          orphansInUse.getAsBoolean());
    }

    /** With many partitions, each round that this saves would have asked most of them. */
    private JudgeCalls.DatedRows withNeighbours(IdSet own) {
      var reader =
          new DatedRowReader(
              replica, index, request.view(), request.after(), read, request.mostWeight());
      List<JudgeCalls.DatedRow> rows = reader.read(own);
      if (replica.partitions() <= replica.tuning(JudgeTuning.STANDARD).askAllUpTo()) {
        return reader.reply(rows);
      }
      IdSet near = new IdSet();
      for (JudgeCalls.DatedRow row : rows) {
        if (walked.contains(row.id())
            && near.size() < (long) NEIGHBOURS_AN_EVENT * request.enough()) {
          LongStream.concat(
                  Arrays.stream(row.referrers().ids()), Arrays.stream(row.referents().ids()))
              .filter(id -> id != Ids.ROOT && Ids.block(id) == Ids.block(row.id()))
              .forEach(near::add);
        }
      }
      rows.addAll(reader.read(near.without(own)));
      return reader.reply(rows);
    }
  }

  private JudgeCalls.DatedRows rows(JudgeCalls.GetRows request) {
    index.past().extendTo(request.view().lens().asOf());
    var reader =
        new DatedRowReader(
            replica,
            index,
            request.view(),
            request.after(),
            Long2ObjectMaps.emptyMap(),
            request.mostWeight());
    List<JudgeCalls.DatedRow> rows = reader.read(request.ids().without(request.extended()));
    rows.addAll(reader.below(request.chains(), rows));
    rows.addAll(reader.extended(request.extended(), request.mostChanges()));
    return reader.reply(rows);
  }

  /** A verdict removes the dates of its commits, so what was read since may lack some. */
  static void requireUnjudged(Index index, long after) {
    if (index.marks().judged().through() > after) {
      throw new Unavailable("the commits after " + after + " have been judged meanwhile");
    }
  }

  private JudgeCalls.Linked links(JudgeCalls.GetLinks request) {
    return new JudgeCalls.Linked(
        new Reading(replica, index, request.view())
            .page(request.id(), request.ofReferrers(), request.from(), request.limit()));
  }

  /** It foresees what a witness will accept. If it errs, the set only waits for the judge. */
  private JudgeCalls.Gone gone(JudgeCalls.FindGone request) {
    replica.awaitPosition(request.view().position());
    if (!index.dead().holdsAll()) {
      // Any newer set may then make a witness doubt them all.
      return new JudgeCalls.Gone(new IdSet());
    }
    long after = Math.max(request.horizon(), index.marks().judged().through());
    IdSet gone = replica.reclaimed().among(request.ids());
    gone.removeAll(index.dead().mayHaveAHorizonAfter(after, gone));
    replica.reclaimed().unfolded().stream()
        .filter(set -> set.horizon() > after)
        .forEach(set -> gone.removeAll(set.membersAmong(gone)));
    return new JudgeCalls.Gone(gone);
  }

  private JudgeCalls.Touched touched(JudgeCalls.GetTouched request) {
    Lens lens = request.view().lens();
    Reading reading = new Reading(replica, index, request.view());
    IdSet doubtful = new IdSet();
    IdSet linkers = new IdSet();
    long[] created = {0};
    index
        .dates()
        .forEachPage(
            lens.asOf() - 1,
            lens.asOf(),
            page -> {
              created[0] += page.created();
              for (Dates.Change change : page.changes()) {
                Row row = stored(change.id(), reading);
                if (reading.isMarked(row)) {
                  Arrays.stream(change.referents().added()).forEach(doubtful::add);
                  Arrays.stream(change.referrers().added()).forEach(linkers::add);
                } else if (change.adrift() || change.dropsSupport(row.hints().support())) {
                  doubtful.add(change.id());
                }
              }
            });
    return new JudgeCalls.Touched(created[0], doubtful, linkers);
  }

  private JudgeCalls.Supports supports(JudgeCalls.GetSupports request) {
    Reading reading = new Reading(replica, index, request.view()).expecting(request.ids());
    IdSet lacking = new IdSet();
    Long2ObjectMap<Rank> lowest = new Long2ObjectLinkedOpenHashMap<>();
    request
        .ids()
        .forEach(
            id -> {
              Row row = id == Ids.ROOT ? null : reading.living(id);
              if (row != null) {
                Hints hints = row.hints();
                if (hints.holds() && !request.fallen().contains(hints.support())) {
                  lowest.merge(hints.support(), row.rank(), Rank::min);
                } else {
                  lacking.add(id);
                }
              }
            });
    return new JudgeCalls.Supports(
        lacking,
        lowest.long2ObjectEntrySet().stream()
            .map(each -> new JudgeCalls.Resting(each.getLongKey(), each.getValue()))
            .toList());
  }

  /** Each round of a reseating reads only a few rows of a block, and the next comes back to it. */
  private JudgeCalls.Sketches sketches(JudgeCalls.GetSketches request) {
    var sketcher = new Sketcher(replica, index);
    var rows =
        index.searchCache().during(() -> sketcher.read(request.view(), request.ids(), new IdSet()));
    return new JudgeCalls.Sketches(
        rows.stream().map(row -> row.cutTo(request.referrers(), request.referents())).toList());
  }

  private JudgeCalls.Chains chains(JudgeCalls.GetChains request) {
    replica.counters().get("support_chains_followed").add(request.ids().size());
    Reading reading = new Reading(replica, index, request.view());
    return index
        .searchCache()
        .during(() -> SupportChains.read(reading, request, replica.partitions()));
  }

  private JudgeCalls.Fallen fallen(JudgeCalls.FindFallen request) {
    Reading reading = new Reading(replica, index, request.view());
    LongStream supports = request.supports().stream().mapToLong(JudgeCalls.Resting::support);
    if (request.trust() == JudgeCalls.Trust.ALL_BUT_THE_PIECES) {
      reading.requireDates();
      Drafts.Draft draft = index.marks().drafts().of(request.view().lens().attempt());
      return new JudgeCalls.Fallen(
          IdSet.of(supports.filter(id -> draft.detaches(id, false)).toArray()));
    }
    reading.expecting(supports);
    IdSet fallen = new IdSet();
    var byId = Comparator.comparingLong(JudgeCalls.Resting::support);
    for (JudgeCalls.Resting resting : request.supports().stream().sorted(byId).toList()) {
      if (resting.support() != Ids.ROOT) {
        Row row = reading.living(resting.support());
        if (row == null || !row.rank().maySupport(resting.rank())) {
          fallen.add(resting.support());
        }
      }
    }
    return new JudgeCalls.Fallen(fallen);
  }

  /** The row of an object that an unjudged commit used, which cannot have been purged. */
  private static Row stored(long id, Reading reading) {
    Row row = reading.stored(id);
    if (row == null) {
      throw new Unavailable("object " + id + " has no index row");
    }
    return row;
  }
}
