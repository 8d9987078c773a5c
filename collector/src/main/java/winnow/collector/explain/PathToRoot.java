package winnow.collector.explain;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.collector.explain.Questions.Facts;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Fate;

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
  private final IdSet detached;

  /** For each object found, the one that it was found from. */
  private final Long2LongOpenHashMap below = new Long2LongOpenHashMap();

  private final ArrayDeque<Untried> untried = new ArrayDeque<>();

  /** For each unmarked object that was read, the referrer that it tries first. */
  private final Long2LongOpenHashMap leads = new Long2LongOpenHashMap();

  /** The commits whose marks it has met. */
  private final Set<Size> detaches = new LinkedHashSet<>();

  private IdSet unread = new IdSet();
  private Fate fate = Fate.UNDECIDED;
  private long highest;
  private long lastUse;
  private long gainedBy;
  private @Nullable Facts lastDropped;
  private @Nullable Facts start;
  private @Nullable Facts top;

  private PathToRoot(ExplainReader reader, IdSet detached, long id) {
    this.reader = reader;
    this.detached = detached;
    highest = id;
  }

  /** It does not enter {@code detached}. */
  static PathToRoot from(long id, ExplainReader reader, IdSet detached) {
    PathToRoot ascent = new PathToRoot(reader, detached, id);
    ascent.find(id, NONE);
    ascent.run();
    return ascent;
  }

  Fate fate() {
    return fate;
  }

  /** The root, or else the last object that was read. */
  long highest() {
    return highest;
  }

  /** The row that it began with, if there is one. */
  Optional<Facts> start() {
    return Optional.ofNullable(start);
  }

  /** The top in the start's mark or, if the walk has not met that, another top of that commit. */
  Optional<Facts> top() {
    return Optional.ofNullable(top);
  }

  /** The commits that detached the start and what is above it, nearest first. */
  Set<Size> detaches() {
    return detaches;
  }

  long lastUse() {
    return lastUse;
  }

  /** None of the objects that it read has gained a referrer after this TID. */
  long gainedBy() {
    return gainedBy;
  }

  /** An object that lost a referrer in {@link #lastUse}, if that is not yet judged. */
  Optional<Facts> lastDropped() {
    return Optional.ofNullable(lastDropped).filter(row -> row.used() == lastUse);
  }

  /** From an object that was found down to the start. */
  long[] pathFrom(long id) {
    return LongStream.iterate(id, each -> each != NONE, below::get).toArray();
  }

  /** The chain of supports down to the start, from as far up as it was read. */
  long[] supports() {
    LongArrayList chain = new LongArrayList();
    IdSet seen = new IdSet();
    for (long id = start().orElseThrow().id();
        leads.containsKey(id) && seen.add(id);
        id = leads.get(id)) {
      chain.add(id);
    }
    return LongArrays.reverse(chain.toLongArray());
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
      if (fate != Fate.UNDECIDED || reader.tripsLeft() <= 0 || below.size() > MOST_OBJECTS) {
        return;
      }
      IdSet reading = unread;
      unread = new IdSet();
      reader.loadUpward(reading).forEach(this::visit);
    }
  }

  private void visit(Facts row) {
    if (fate != Fate.UNDECIDED || !row.isPresent()) {
      return;
    }
    start = start == null ? row : start;
    lastUse = Math.max(lastUse, row.used());
    gainedBy = Math.max(gainedBy, row.unjudged().gainedBy());
    if (row.used() == lastUse && row.unjudged().dropped().length > 0) {
      lastDropped = row;
    }
    highest = row.id();
    if (row.mark().isNone()) {
      leads.put(row.id(), row.lead());
    } else {
      detaches.add(row.mark().size());
      if (row.mark().commit() == start.mark().commit()
          && (row.id() == start.mark().top() || (top == null && row.cause() != Cause.UNKNOWN))) {
        top = row;
      }
    }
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
      long[] more = reader.pageAfter(next.id(), next.page());
      if (more.length > 0) {
        untried.add(new Untried(next.id(), more));
      }
    }
  }

  private void find(long id, long from) {
    if (fate != Fate.UNDECIDED || below.containsKey(id) || detached.contains(id)) {
      return;
    }
    below.put(id, from);
    if (id == Ids.ROOT) {
      fate = Fate.REACHABLE;
      highest = id;
    } else {
      unread.add(id);
    }
  }
}
