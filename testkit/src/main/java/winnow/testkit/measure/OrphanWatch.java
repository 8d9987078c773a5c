package winnow.testkit.measure;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.graph.Session;
import winnow.v1.StoredObject;

/**
 * Reads a sample of orphans around the end of their windows, to see when each goes. A delay runs
 * from the earliest that the window can have ended to the answer that showed the orphan gone, so it
 * is too long by up to a commit's latency and a poll.
 */
public final class OrphanWatch {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final long SPACING = Duration.ofMillis(10).toNanos();

  /** A second's worth. More would burden only the phases in which reclaiming is paused or late. */
  private static final int READ_SIZE = 100;

  /** Polling starts this long before a window's end, to catch a deletion that comes early. */
  private static final long LEAD = Duration.ofMillis(200).toNanos();

  private final Session session;
  private final NavigableMap<Long, Long> idByWindowEnd = new TreeMap<>();
  private final NavigableMap<Long, Long> delayByWindowEnd = new TreeMap<>();

  public OrphanWatch(Session session) {
    this.session = session;
  }

  public synchronized void follow(long id, long windowEnd) {
    if (idByWindowEnd.isEmpty() || windowEnd - idByWindowEnd.lastKey() >= SPACING) {
      idByWindowEnd.put(windowEnd, id);
    }
  }

  /** Looks once at the orphans that are longest due. */
  public void poll() {
    List<Map.Entry<Long, Long>> due = due();
    if (!due.isEmpty()) {
      List<StoredObject> read = session.read(due.stream().mapToLong(Map.Entry::getValue).toArray());
      for (int i = 0; i < due.size(); i++) {
        if (Session.isReclaimed(read.get(i))) {
          gone(due.get(i).getValue(), due.get(i).getKey());
        }
      }
    }
    Time.sleep(POLL);
  }

  /** Polls for as long as the work runs. */
  public void pollDuring(Runnable work) {
    CompletableFuture<Void> running = Parallel.start(work);
    while (!running.isDone()) {
      poll();
    }
    Parallel.join(running);
  }

  /** Polls until it {@link #isSettled}. */
  public void awaitSettled(long instant) {
    Time.await(
        session.window().plus(Time.PROMISE),
        () -> "orphans are still not reclaimed",
        () -> {
          poll();
          return isSettled(instant);
        });
  }

  /** Whether every followed orphan whose window ended by this instant is gone. */
  public synchronized boolean isSettled(long instant) {
    return idByWindowEnd.headMap(instant).isEmpty();
  }

  /** The delays, in microseconds, of the orphans whose windows ended between two instants. */
  public synchronized Histogram delays(long from, long to) {
    var delays = new Histogram(3);
    delayByWindowEnd.subMap(from, to).values().forEach(delay -> delays.recordValue(delay / 1_000));
    return delays;
  }

  private synchronized List<Map.Entry<Long, Long>> due() {
    return idByWindowEnd.headMap(System.nanoTime() + LEAD).entrySet().stream()
        .limit(READ_SIZE)
        .map(Map.Entry::copyOf)
        .toList();
  }

  private synchronized void gone(long id, long windowEnd) {
    Session.expectWindowOver(id, windowEnd);
    idByWindowEnd.remove(windowEnd);
    delayByWindowEnd.put(windowEnd, Time.since(windowEnd).toNanos());
  }
}
