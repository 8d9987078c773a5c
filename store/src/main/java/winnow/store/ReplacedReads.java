package winnow.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import winnow.model.log.DroppedLinks;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.UndoCalls;
import winnow.model.message.UndoCalls.Earlier;
import winnow.model.message.UndoCalls.Finding;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.runtime.Network;
import winnow.store.Metering.Job;
import winnow.store.objects.Header;
import winnow.store.objects.OldList;
import winnow.store.objects.OldRow;
import winnow.store.repair.Bodies;

/** Gives a gateway the versions that one commit replaced, so that it can undo that commit. */
final class ReplacedReads {
  private final Replica replica;
  private final Contents contents;
  private final Bodies bodies;

  ReplacedReads(Replica replica, Contents contents, Bodies bodies) {
    this.replica = replica;
    this.contents = contents;
    this.bodies = bodies;
  }

  void serve() {
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(UndoCalls.GetReplaced.class, partition, it -> read(it, _ -> it.tid()));
    network.serve(
        LaterWorkCalls.GetReplacedBehind.class,
        partition,
        it -> read(it.request(), at -> it.alike()[at]));
    network.serve(
        LaterWorkCalls.Compare.class,
        partition,
        new VersionComparisons(replica, contents, bodies)::compare);
  }

  /** {@code alike} gives, for each id's place, the version that holds what the commit left. */
  private UndoCalls.Replaced read(UndoCalls.GetReplaced request, IntToLongFunction alike) {
    replica.awaitPosition(request.need());
    new ObjectsAhead(replica, contents).objects(request.ids(), request.tid() - 1);
    return contents.metering().run(MemoryUse.ANSWERS, () -> lookUp(request, alike));
  }

  private Job<UndoCalls.Replaced> lookUp(UndoCalls.GetReplaced request, IntToLongFunction alike) {
    List<Supplier<Earlier>> versions = new ArrayList<>();
    List<Header> withBodies = new ArrayList<>();
    long bytes = 0;
    long newestRefs = 0;
    for (int at = 0; at < request.ids().length; at++) {
      long id = request.ids()[at];
      Optional<OldRow> row = contents.oldVersions().replacedAt(id, request.tid());
      Finding finding = find(request, id, row, alike.applyAsLong(at));
      if (finding != Finding.FOUND) {
        versions.add(() -> Earlier.without(id, finding));
      } else if (request.whole()) {
        Header header = requireNonNull(contents.at(id, request.tid() - 1));
        withBodies.add(header);
        bytes += header.bytes(replica.rows());
        newestRefs =
            Math.max(
                newestRefs, requireNonNull(contents.headers().get(id)).refCount(replica.rows()));
        versions.add(() -> found(id, refsIn(id, row.orElseThrow()), DroppedLinks.UNKNOWN));
      } else {
        OldRow old = row.orElseThrow();
        bytes += (long) Long.BYTES * old.middleLength();
        versions.add(() -> droppedFrom(id, old.list()));
      }
      if (bytes > request.maxBytes()) {
        return Job.of(new UndoCalls.Replaced(List.of()));
      }
    }
    return new Job<>(
        bytes + Long.BYTES * newestRefs,
        () -> addBodies(versions.stream().map(Supplier::get).toList(), withBodies));
  }

  /** Past the window, the gateway asks only about objects that the commit did not create. */
  private Finding find(UndoCalls.GetReplaced request, long id, Optional<OldRow> row, long alike) {
    if (replica.reclaimed().contains(id)) {
      return Finding.RECLAIMED;
    }
    if (row.isEmpty()) {
      return request.tid() > replica.time().oldestSnapshot() ? Finding.CREATED : Finding.EXPIRED;
    }
    return request.whole() && requireNonNull(contents.headers().get(id)).version() != alike
        ? Finding.WRITTEN_SINCE
        : Finding.FOUND;
  }

  /** The newest version holds what replaced this row, so the versions between are not needed. */
  private long[] refsIn(long id, OldRow row) {
    OldList list = row.list();
    return list.shared().isEmpty()
        ? list.own()
        : list.alone(requireNonNull(contents.headers().get(id)).refs(replica.rows())).own();
  }

  private static Earlier droppedFrom(long id, OldList list) {
    return found(id, list.droppedIds(), list.dropped());
  }

  private static Earlier found(long id, long[] refs, DroppedLinks dropped) {
    return new Earlier(id, Finding.FOUND, refs, dropped, new byte[0]);
  }

  /** In a fiber. There is a header for each version that was found, or none at all. */
  private UndoCalls.Replaced addBodies(List<Earlier> versions, List<Header> headers) {
    Iterator<byte[]> read = Arrays.asList(bodies.read(headers)).iterator();
    return new UndoCalls.Replaced(
        versions.stream()
            .map(
                it ->
                    it.finding() == Finding.FOUND && read.hasNext()
                        ? new Earlier(it.id(), it.finding(), it.refs(), it.dropped(), read.next())
                        : it)
            .toList());
  }
}
