package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.collector.index.Hints;
import winnow.collector.index.Index;
import winnow.collector.index.Links;
import winnow.collector.index.Row;
import winnow.collector.index.trash.Detach;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.chain.ChainService;
import winnow.collector.search.spread.Workers;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.Rank;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Network;

/** Answers the searches of every sweep from one partition's rows. */
public final class SearchService {
  private static final long EXPIRY_CHECK_MS = 1_000;

  /** How many referrers to offer from the chunks of a row that names none itself. */
  private static final int SAMPLE = 8;

  private final Replica replica;
  private final Index index;

  private final VisitedSets trails;

  private SearchService(Replica replica, Index index) {
    this.replica = replica;
    this.index = index;
    trails = new VisitedSets(replica.loop(), replica.reclaimed(), index.limits());
  }

  public static void serve(Replica replica, Index index) {
    SearchService service = new SearchService(replica, index);
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(SearchCalls.Read.class, partition, service::read);
    network.serve(SearchCalls.Follow.class, partition, service::follow);

    network.serve(SupportChains.GetChains.class, partition, service::chains);
    network.serve(SearchCalls.Forget.class, partition, service::forget);
    network.serve(SearchCalls.GetGroup.class, partition, service::group);
    Workers.serve(replica, index.limits());
    ChainService.serve(replica, index);
    ShortcutService.serve(replica, index);
    replica.loop().repeat(EXPIRY_CHECK_MS, service.trails::expire);
  }

  private SearchCalls.Sketches read(SearchCalls.Read request) {
    // Each round of the judge's helpers reads only a few rows of a block, and comes back for more.
    return request.walker().equals(SearchCalls.Walker.NOBODY)
        ? index.searchCache().during(() -> sketches(request))
        : sketches(request);
  }

  private SearchCalls.Sketches sketches(SearchCalls.Read request) {
    Reading reading = new Reading(replica, index, request.view()).expecting(request.ids());
    List<SearchCalls.Sketch> rows = new ArrayList<>();

    IdSet claimed = new IdSet();
    if (!request.view().judges()) {
      trails.claimed(request.walker(), IdBits.of(request.ids())).values().forEach(claimed::addAll);
    }
    request
        .ids()
        .forEach(id -> rows.add(sketch(id, reading, request.view(), claimed.contains(id))));
    return new SearchCalls.Sketches(rows);
  }

  private SearchCalls.Sketch sketch(long id, Reading reading, Viewpoint view, boolean claimed) {
    if (view.lens().side() == Lens.Side.LIVING
        && index.marks().drafts().of(view.lens().attempt()).detaches(id, false)) {
      return bare(id, Anchor.NONE, Rank.TOP, false, true);
    }
    Row row = reading.find(id);
    if (row == null && !reading.isGone(id)) {
      return bare(id, Anchor.NONE, Rank.TOP, false, false);
    }
    if (row == null) {
      return view.judges()
          ? bare(id, Anchor.NONE, Rank.TOP, false, true)
          : bare(id, Anchor.RECLAIMED, Rank.BOTTOM, false, false);
    }
    Anchor anchor = Anchor.of(row, view);
    if (claimed) {
      return bare(id, anchor, row.rank(), row.isSupported(), false);
    }
    Links referents = row.referents();
    boolean allReferrers = row.referrers().isWhole();
    return new SearchCalls.Sketch(
        id,
        anchor,
        row.used(),
        row.due(),
        row.rank(),
        row.isSupported(),
        row.releasedDue() >= row.used(),
        false,
        likeliestReferrers(row, reading, view),
        allReferrers,
        referents.inline(),
        referents.isWhole());
  }

  private static SearchCalls.Sketch bare(
      long id, Anchor anchor, Rank rank, boolean supported, boolean hidden) {
    return new SearchCalls.Sketch(
        id,
        anchor,
        0,
        0,
        rank,
        supported,
        false,
        hidden,
        LongArrays.EMPTY_ARRAY,
        hidden,
        LongArrays.EMPTY_ARRAY,
        false);
  }

  private long[] likeliestReferrers(Row row, Reading reading, Viewpoint view) {
    LongArrayList ordered = new LongArrayList();
    LongConsumer offer =
        referrer -> {
          if (referrer != Hints.ABSENT && !ordered.contains(referrer)) {
            ordered.add(referrer);
          }
        };
    offer.accept(row.lead());
    offer.accept(row.hints().likely());
    Arrays.stream(row.referrers().inline()).forEach(offer);
    if (!row.referrers().isWhole() && (view.judges() || !row.isSupported())) {
      Arrays.stream(
              view.judges()
                  ? reading.page(row.id(), true, 0, SAMPLE).ids()
                  : index.referrers().list(row.id(), row.referrers(), 0, SAMPLE))
          .forEach(offer);
    }
    return ordered.toLongArray();
  }

  private SearchCalls.Followed follow(SearchCalls.Follow request) {
    Reading reading = new Reading(replica, index, request.view());
    int orderedIds = index.limits().spreading().orderedIds();
    VisitedSets.Open trail = trails.open(request);
    Supplier<SearchCalls.Followed> walk =
        request.along().followsSupports()
            ? new FallWalk(replica, index.limits(), reading, request, trail)::run
            : () -> new LocalWalk(replica, reading, request, trail, orderedIds).run(trails);
    boolean isLong = request.view().background() && request.size() >= orderedIds;
    return isLong ? index.searchCache().during(walk) : walk.get();
  }

  private SupportChains.Chains chains(SupportChains.GetChains request) {
    replica.counters().get("support_chains_followed").add(request.ids().size());
    Reading reading = new Reading(replica, index, request.view());
    return index
        .searchCache()
        .during(() -> SupportChains.read(reading, request, replica.partitions()));
  }

  private SearchCalls.Group group(SearchCalls.GetGroup request) {
    replica.awaitPosition(request.view().position());
    Optional<Detach> found = index.marks().trash().find(request.commit());
    IdSet all =
        found.stream()
            .flatMap(detach -> detach.groups().stream())
            .filter(group -> group.top() == request.top())
            .map(Detach.Group::ids)
            .findAny()
            .orElseGet(IdSet::new);
    IdSet page = all.slice(request.from(), index.limits().condemnIds(), Integer.MAX_VALUE);
    long next = page.isEmpty() || page.last() == all.last() ? -1 : page.last() + 1;
    return new SearchCalls.Group(
        page.without(replica.reclaimed().among(page)),
        next,
        found.map(Detach::searched).orElse(List.of()));
  }

  private Request.Done forget(SearchCalls.Forget request) {
    trails.forget(request.sweep());
    return new Request.Done();
  }
}
