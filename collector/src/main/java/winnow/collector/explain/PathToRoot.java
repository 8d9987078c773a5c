package winnow.collector.explain;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;
import winnow.collector.explain.Questions.Facts;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.StoreCalls;

/**
 * A walk from one object toward the root that, unlike a sweep's, remembers its path and does not
 * stop at recent uses. It follows hints, and tries ever more other referrers as those disappoint.
 */
final class PathToRoot {
  private static final int MOST_OBJECTS = 500_000;
  private static final int WIDEN_EVERY = 8;
  private static final int MOST_AT_ONCE = 8_192;
  private static final long NONE = -1;

  /** A page of an object's referrers that has not been tried. */
  private record Untried(long id, long[] page) {}

  private final ExplainReader reader;
  private final IdSet reachable;
  private final IdSet detached;

  /** For each object found, the one that it was found from. */
  private final Long2LongOpenHashMap below = new Long2LongOpenHashMap();

  private final ArrayDeque<Untried> untried = new ArrayDeque<>();
  private final IdSet notEntered = new IdSet();
  private final IdSet usedMeanwhile = new IdSet();
  private IdSet unread = new IdSet();
  private Fate fate = Fate.UNDECIDED;
  private long highest;
  private Detachment detachment;

  private long lastUse;
  private long objects;
  private long bytes;

  private PathToRoot(ExplainReader reader, IdSet reachable, IdSet detached, long start) {
    this.reader = reader;
    this.reachable = reachable;
    this.detached = detached;
    highest = start;
    detachment = Detachment.unknown(start);
  }

  /** Stops at the root or at one of {@code reachable}, and does not enter {@code detached}. */
  static PathToRoot from(long id, ExplainReader reader, IdSet reachable, IdSet detached) {
    PathToRoot ascent = new PathToRoot(reader, reachable, detached, id);
    ascent.find(id, NONE);
    ascent.run();
    ascent.detachment = ascent.conclude();
    return ascent;
  }

  Fate fate() {
    return fate;
  }

  /** For a walk that moves may have misled. */
  void doubt() {
    fate = Fate.UNDECIDED;
  }

  /** Where the walk succeeded, or else the top of the {@link #detachment}. */
  long top() {
    return detachment.top();
  }

  Detachment detachment() {
    return detachment;
  }

  long lastUse() {
    return lastUse;
  }

  /**
   * Rows are read at different moments, so a move during the walk can hide a path. None was hidden
   * if all rows were read at or after this TID.
   */
  long steadySince() {
    return 0;
  }

  /** The referrers that it met and took for detached, without looking. */
  long[] notEntered() {
    return notEntered.toArray();
  }

  /** Those that were found and may be new: the rows above them may be older than they are. */
  IdSet usedMeanwhile() {
    return usedMeanwhile;
  }

  /** How many objects were read. */
  long objects() {
    return objects;
  }

  long bytes() {
    return bytes;
  }

  /** From {@link #top} down to the start. */
  long[] path() {
    return LongStream.iterate(top(), id -> id != NONE, below::get).toArray();
  }

  /** The start and all that was found above it. */
  IdSet found() {
    return IdSet.of(below.keySet().toLongArray());
  }

  private void run() {
    for (int round = 1, width = 1; fate == Fate.UNDECIDED; round++) {
      if (unread.isEmpty() || round % WIDEN_EVERY == 0) {
        width = Math.min(4 * width, MOST_AT_ONCE);
        widen(width);
      }
      if (fate == Fate.UNDECIDED && unread.isEmpty() && untried.isEmpty()) {
        fate = Fate.DETACHED;
      }
      if (fate != Fate.UNDECIDED || reader.isOutOfTime() || below.size() > MOST_OBJECTS) {
        return;
      }
      IdSet reading = unread;
      unread = new IdSet();
      reader.load(reading).forEach(this::visit);
    }
  }

  private Detachment conclude() {
    Optional<Detachment> culprit = fate == Fate.REACHABLE ? Optional.empty() : Optional.empty();
    return culprit.orElse(Detachment.unknown(highest));
  }

  private void visit(Facts row) {
    if (row.state() == StoreCalls.State.RECLAIMED) {
      Detachment.unknown(0);
    }
    if (fate != Fate.UNDECIDED || !row.isPresent()) {
      return;
    }
    objects++;
    bytes += row.size();
    lastUse = Math.max(lastUse, row.used());
    if (row.used() > reader.position()) {
      usedMeanwhile.add(row.id());
    }
    highest = row.id();
    if (row.lead() >= 0) {
      find(row.lead(), row.id());
    }
    if (row.referrers().length > (row.lead() >= 0 ? 1 : 0) || reader.mayGoOn(row.referrers())) {
      untried.add(new Untried(row.id(), row.referrers()));
    }
  }

  private void widen(int referrers) {
    for (int tried = 0; tried < referrers && fate == Fate.UNDECIDED && !untried.isEmpty(); ) {
      Untried next = untried.remove();
      Arrays.stream(next.page()).forEach(referrer -> find(referrer, next.id()));
      tried += next.page().length;
      long[] more = reader.pageAfter(next.id(), true, next.page());
      if (more.length > 0) {
        untried.add(new Untried(next.id(), more));
      }
    }
  }

  private void find(long id, long from) {
    if (fate != Fate.UNDECIDED || below.containsKey(id)) {
      return;
    }
    if (detached.contains(id)) {
      notEntered.add(id);
      Detachment.unknown(0); // What cut that off is not looked for.
      return;
    }
    below.put(id, from);
    if (id == Ids.ROOT || reachable.contains(id)) {
      fate = Fate.REACHABLE;
      highest = id;
    } else {
      unread.add(id);
    }
  }
}
