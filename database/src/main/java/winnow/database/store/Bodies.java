package winnow.database.store;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.StoreCalls;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Reads bodies. One that fails its checksum is never returned: it is repaired from another copy.
 */
final class Bodies {
  private static final Logger LOG = LoggerFactory.getLogger(Bodies.class);
  private static final long FETCH_TIMEOUT_MS = 2_000;

  private final Replica replica;
  private final Contents contents;

  Bodies(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
  }

  /**
   * In a fiber: the bodies of headers that were looked up since the last wait. Throws Unavailable
   * if one is damaged and no copy supplies it.
   */
  byte[][] read(List<Header> headers) {
    byte[][] bytes = contents.segments().read(headers.stream().map(Header::body).toList());
    for (int i = 0; i < bytes.length; i++) {
      if (!headers.get(i).body().matches(bytes[i])) {
        bytes[i] = repair(headers.get(i));
      }
    }
    return bytes;
  }

  /** Answers another copy's repair. It starts none itself, or two copies could ask for ever. */
  StoreCalls.Fetched supply(StoreCalls.FetchBody request) {
    replica.awaitPosition(request.version());
    Header header = contents.at(request.id(), request.version());
    if (header == null || header.version() != request.version()) {
      return new StoreCalls.Fetched(true, new byte[0]);
    }
    return new StoreCalls.Fetched(false, contents.segments().read(List.of(header.body()))[0]);
  }

  private byte[] repair(Header header) {
    replica.counters().get("store_damaged_reads").increment();
    String problem =
        "the body of object %d fails its checksum in this copy of partition %d"
            .formatted(header.id(), replica.partition());
    var request = new StoreCalls.FetchBody(replica.partition(), header.id(), header.version());
    List<String> silent = new ArrayList<>();
    for (Topology.Node copy :
        replica.cluster().topology().copies(Role.STORE, replica.partition())) {
      String name = copy.member().name();
      Promise<StoreCalls.Fetched> answer =
          replica.network().call(copy.member().address(), request, FETCH_TIMEOUT_MS);
      if (!answer.doneWithin(FETCH_TIMEOUT_MS) || !answer.succeeded()) {
        silent.add(name);
      } else if (answer.await().freed()) {
        // This copy is behind, and is about to free it too.
        throw new Unavailable(problem + ", and " + name + " has freed that version");
      } else if (header.body().matches(answer.await().body())) {
        return restore(header, answer.await().body(), name);
      }
    }
    if (silent.isEmpty()) {
      replica.counters().get("store_lost_bodies").increment();
      LOG.error("{} and in every other; restore that object from an export", problem);
      throw new Unavailable(problem + " and in every other");
    }
    LOG.warn("{}; its repair waits for one of {} to answer", problem, silent);
    throw new Unavailable(problem + ", and " + silent + " did not answer");
  }

  private byte[] restore(Header header, byte[] bytes, String source) {
    if (contents.segments().restore(header.body(), bytes)) {
      replica.counters().get("store_repaired_bodies").increment();
      LOG.warn(
          "The body of object {} failed its checksum and was repaired from {}; check this disk",
          header.id(),
          source);
    }
    return bytes;
  }
}
