package winnow.testkit.chaos.load;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;

/**
 * Orphans a ring that spans partitions, and reads it without pause while it is reclaimed. A torn
 * reply, or an object that comes back, lasts only for the milliseconds in which copies disagree.
 */
final class Vigil {
  /** Ids this far apart are in different blocks, and so mostly in different partitions. */
  private static final int STRIDE = 4096;

  private static final int RING = 8;
  private static final int READERS = 3;
  private static final int READS_AFTERWARDS = 10;
  private static final Duration LONGEST = Duration.ofSeconds(2);

  private final Client client;
  private long next;
  private long end;

  Vigil(Client client) {
    this.client = client;
  }

  void step() {
    if (next == end) {
      next = client.allocate(RING * STRIDE);
      end = next + STRIDE;
    }
    List<Long> ring = LongStream.iterate(next++, id -> id + STRIDE).limit(RING).boxed().toList();
    if (client.commit(
        IntStream.range(0, RING)
            .mapToObj(i -> client.write(ring.get(i), 0, List.of(ring.get((i + 1) % RING))))
            .toList())) {
      Duration window = client.shared.window();
      client.later(
          window,
          window,
          () ->
              Parallel.each(
                  READERS, READERS, reader -> watch(reader == 0 ? ring.subList(0, 1) : ring)));
    }
  }

  private void watch(List<Long> ids) {
    var request = ReadRequest.newBuilder().addAllIds(ids).build();
    long start = System.nanoTime();
    for (int gone = 0; gone < READS_AFTERWARDS && Time.since(start).compareTo(LONGEST) < 0; ) {
      if (client.shared.wire().call(WinnowGrpc.getReadMethod(), request) instanceof ReadReply read
          && read.getObjects(0).getState() == StoredObject.State.RECLAIMED) {
        gone++;
      }
    }
  }
}
