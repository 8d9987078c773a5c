package winnow.database.store;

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
    Header header = contents.at(request.id(), request.version());
    if (header != null && header.version() == request.version()) {
      byte[] bytes = contents.segments().read(List.of(header.body()))[0];
      if (header.body().matches(bytes)) {
        return new StoreCalls.Fetched(bytes);
      }
    }
    throw new Unavailable("this copy has no sound body of object " + request.id());
  }

  private byte[] repair(Header header) {
    replica.counters().get("store_damaged_reads").increment();
    Body body = header.body();
    var request = new StoreCalls.FetchBody(replica.partition(), header.id(), header.version());
    for (Topology.Node copy :
        replica.cluster().topology().copies(Role.STORE, replica.partition())) {
      Promise<StoreCalls.Fetched> answer =
          replica.network().call(copy.member().address(), request, FETCH_TIMEOUT_MS);
      if (!answer.doneWithin(FETCH_TIMEOUT_MS)
          || !answer.succeeded()
          || !body.matches(answer.await().body())) {
        continue;
      }
      byte[] bytes = answer.await().body();
      if (contents.space().isLive(body)) {
        contents.segments().offload(files -> files.write(body.address(), bytes, bytes.length));
        replica.counters().get("store_repaired_bodies").increment();
        LOG.warn(
            "The body of object {} failed its checksum and was repaired from {}; check this disk",
            header.id(),
            copy.member().name());
      }
      return bytes;
    }
    String problem =
        "the body of object %d fails its checksum here and no other copy of partition %d supplied it"
            .formatted(header.id(), replica.partition());
    LOG.error(
        "{}. The others may have pruned that version already; if this repeats once the node has"
            + " caught up, start the other copies, or restore from an export",
        problem);
    throw new Unavailable(problem);
  }
}
