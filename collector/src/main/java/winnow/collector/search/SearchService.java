package winnow.collector.search;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import winnow.collector.index.Index;
import winnow.collector.index.trash.Detach;
import winnow.collector.reading.Reading;
import winnow.collector.search.chain.ChainService;
import winnow.collector.search.spread.Workers;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Network;

/** Answers the searches of every sweep from one partition's rows. */
public final class SearchService {
  private static final long EXPIRY_CHECK_MS = 1_000;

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

    network.serve(SearchCalls.Forget.class, partition, service::forget);
    network.serve(SearchCalls.GetGroup.class, partition, service::group);
    Workers.serve(replica, index.limits());
    ChainService.serve(replica, index);
    ShortcutService.serve(replica, index);
    replica.loop().repeat(EXPIRY_CHECK_MS, service.trails::expire);
  }

  private SearchCalls.Sketches read(SearchCalls.Read request) {
    IdSet claimed = new IdSet();
    if (!request.view().judges()) {
      trails.claimed(request.walker(), IdBits.of(request.ids())).values().forEach(claimed::addAll);
    }
    return new SearchCalls.Sketches(
        new Sketcher(replica, index).read(request.view(), request.ids(), claimed));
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
