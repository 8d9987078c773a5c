package winnow.testkit.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.Violation;
import winnow.v1.Failure;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/** The client, with every answer compared with the model. For any number of threads. */
public record Session(WinnowClient client, Bodies bodies, Duration window) {
  private static final int MAX_IDS = 1_000_000;
  private static final int AT_ONCE = 32;

  public static Session of(WinnowClient client, Bodies bodies) {
    return new Session(client, bodies, Duration.ofMillis(client.status().getGraceMs()));
  }

  public Edit edit() {
    return new Edit(client, bodies);
  }

  /** Unused ids, by position. They are consecutive but for a gap after each million. */
  public LongUnaryOperator allocate(long count) {
    var firsts = new long[(int) Math.ceilDiv(count, MAX_IDS)];
    for (int i = 0; i < firsts.length; i++) {
      firsts[i] = client.allocate((int) Math.min(MAX_IDS, count - (long) i * MAX_IDS));
    }
    return position -> firsts[(int) (position / MAX_IDS)] + position % MAX_IDS;
  }

  /** Objects with consecutive ids, yet to be created. */
  public List<Known> fresh(int count) {
    return LongStream.iterate(client.allocate(count), id -> id + 1)
        .limit(count)
        .mapToObj(Known::new)
        .toList();
  }

  public List<StoredObject> read(long... ids) {
    var request = ReadRequest.newBuilder();
    for (long id : ids) {
      request.addIds(id);
    }
    List<StoredObject> read = client.read(request.build()).getObjectsList();
    if (read.size() != ids.length) {
      throw new Violation("a read of %d ids gave %d objects".formatted(ids.length, read.size()));
    }
    return read;
  }

  /** Reads the objects, and throws unless each is as it was last committed. */
  public void expectLive(List<Known> objects) {
    inReads(
        objects.size(),
        (from, to) ->
            expect(objects.subList(from, to), read(Known.ids(objects.subList(from, to)))));
  }

  /** Throws unless each object was read as it was last committed. */
  public void expect(List<Known> objects, List<StoredObject> read) {
    for (int i = 0; i < objects.size(); i++) {
      objects.get(i).expect(read.get(i));
    }
  }

  /** Throws unless each object is reclaimed, or goes within the promised time. */
  public void expectDead(long[] ids) {
    inReads(
        ids.length,
        (from, to) -> {
          var left = new LongArrayList(ids, from, to - from);
          Time.await(
              Time.PROMISE,
              () -> "orphan %d is not reclaimed".formatted(left.getLong(0)),
              () -> dropReclaimed(left).isEmpty());
        });
  }

  /** Reads objects that were once created, and leaves in the list those that still exist. */
  public LongArrayList dropReclaimed(LongArrayList ids) {
    List<StoredObject> read = read(ids.toLongArray());
    ids.clear();
    read.stream().filter(object -> !isReclaimed(object)).forEach(left -> ids.add(left.getId()));
    return ids;
  }

  /** Whether an object that was once created is gone. */
  public static boolean isReclaimed(StoredObject object) {
    if (object.getState() == StoredObject.State.ABSENT) {
      throw new Violation("committed object %d reads as ABSENT".formatted(object.getId()));
    }
    return object.getState() == StoredObject.State.RECLAIMED;
  }

  /** The earliest instant at which the window that this commit opened can end. */
  public long windowEnd(Edit.Receipt detach) {
    return detach.sent() + window.toNanos();
  }

  /** Throws if an object that was just seen to be gone is still inside its window. */
  public static void expectWindowOver(long id, long windowEnd) {
    Duration over = Time.since(windowEnd);
    if (over.isNegative()) {
      throw new Violation(
          "object %d was reclaimed at least %d ms before its window's end"
              .formatted(id, over.negated().toMillis()));
    }
  }

  /** Commits a link to an orphan. Gives nothing if it is rightly refused, as too late. */
  public static Optional<Edit.Receipt> relink(Edit link, long orphan, long windowEnd) {
    try {
      return Optional.of(link.commit());
    } catch (WinnowException e) {
      boolean gone =
          e.error() == Failure.Error.DANGLING_REFERENCE || e.error() == Failure.Error.RECLAIMED;
      if (!gone) {
        throw e;
      }
      expectWindowOver(orphan, windowEnd);
      return Optional.empty();
    }
  }

  /** Hangs an object from the root, beside whatever is there. */
  public Known attach() {
    Known top = fresh(1).getFirst();
    edit()
        .write(top)
        .commit(
            request ->
                client.update(
                    transaction -> {
                      transaction.write(top.id(), List.of(), request.getWrites(0).getData());
                      transaction.link(0, top.id());
                    }));
    return top;
  }

  private interface Range {
    void read(int from, int to);
  }

  private static void inReads(int count, Range range) {
    int size = 1_000;
    if (count <= size) {
      range.read(0, count);
    } else {
      Parallel.each(
          Math.ceilDiv(count, size),
          AT_ONCE,
          i -> range.read(i * size, Math.min(count, (i + 1) * size)));
    }
  }
}
