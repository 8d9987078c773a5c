package winnow.collector.safety;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Reading;
import winnow.collector.reading.Viewpoint;
import winnow.collector.safety.EvidenceCalls.FindMembers;
import winnow.collector.safety.EvidenceCalls.FindOutsiders;
import winnow.collector.safety.EvidenceCalls.Found;
import winnow.gate.OpenSet;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One witness's knowledge of its share of one closed set. It reads each row once and notes later
 * uses as they are analysed, so that a report under a seal reads only what was just spared.
 *
 * <p>It follows from the log and the rows, so any copy can make it anew. It holds nothing for a
 * member with which all is well.
 */
final class WitnessedSet {
  private static final long FIRST_RETRY_MS = 100;
  private static final long LONGEST_RETRY_MS = 800;
  private static final int CALLS_AT_ONCE = 64;

  /** A question about referrers goes to every partition, so it should be about many. */
  private static final long BATCHES_A_QUESTION = 4;

  private final Replica replica;
  private final Index index;
  private final IndexClient copies;
  private final OpenSet set;
  private final long beganMs;
  private final IdSet used = new IdSet();
  private final IdSet reclaimed = new IdSet();

  /** Those that are left out of {@link #bytes}: the used, the reclaimed and the spared. */
  private final IdSet uncounted = new IdSet();

  /**
   * Spared objects that refer to no member. A closed set only shrinks, so they never will
   * unnoticed.
   */
  private final IdSet cleared = new IdSet();

  private IdSet outsiders = new IdSet();
  private IdSet reached = new IdSet();
  private long examinedThrough = -1;
  private long bytes;
  private long examined;
  private OptionalLong examinedAllAtMs = OptionalLong.empty();
  private boolean abandoned;

  WitnessedSet(Replica replica, Index index, IndexClient copies, OpenSet set) {
    this.replica = replica;
    this.index = index;
    this.copies = copies;
    this.set = set;
    beganMs = replica.loop().millis();
  }

  /** Called with an object's old row, whenever a commit uses it. */
  void beforeUse(Row row) {
    if (discount(row)) {
      used.add(row.id());
    }
  }

  /** Called while the rows of newly reclaimed objects are still there. */
  void beforePurge(IdSet ids) {
    set.spared().and(ids).forEach(id -> discount(index.row(id)));
  }

  /**
   * In a fiber, and one call at a time: does all the reading that a report at this position needs.
   */
  void catchUp(Viewpoint view) {
    Reading reading = new Reading(replica, index, view);
    outsiders = findOutsiders(outsiders, view);
    examine(reading, view);
    examinedAllAtMs = OptionalLong.of(examinedAllAtMs.orElse(replica.loop().millis()));
    followSpared(reading, view);
  }

  /** It is complete as of the position of the last {@link #catchUp}. */
  Evidence evidence() {
    return new Evidence(
        set.members(),
        bytes,
        set.hasMember(Ids.ROOT),
        outsiders.copy(),
        set.membersAmong(used),
        set.membersAmong(reclaimed),
        reached.copy());
  }

  WitnessProgress progress() {
    long tookMs = examinedAllAtMs.orElse(replica.loop().millis()) - beganMs;
    return new WitnessProgress(examined, set.condemned().size(), tookMs);
  }

  /** It is told of no more uses, so it must give no more evidence. */
  void abandon() {
    abandoned = true;
  }

  private void examine(Reading reading, Viewpoint view) {
    int batch = index.limits().condemnIds();
    while (examinedThrough < set.condemned().last()) {
      IdBits referrers = new IdBits();
      while (examinedThrough < set.condemned().last()
          && referrers.size() < BATCHES_A_QUESTION * batch) {
        requireOpen();
        IdSet ids = set.condemned().slice(examinedThrough + 1, batch, batch);
        reading.expecting(ids);
        ids.forEach(id -> examine(id, reading, referrers));
      }
      outsiders.addAll(findOutsiders(referrers.toSet().without(set.condemned()), view));
    }
  }

  private void examine(long id, Reading reading, IdBits referrers) {
    requireWanted();
    Row row = reading.living(id);
    examinedThrough = id;
    examined++;
    if (row == null || row.used() > set.horizon()) {
      (row == null ? reclaimed : used).add(id);
      uncounted.add(id);
    } else {
      bytes += row.size();
      addReferrers(reading, row, referrers);
    }
  }

  /** A hub may be used while its chunks are read. It will be spared, so its referrers are moot. */
  private static void addReferrers(Reading reading, Row row, IdBits referrers) {
    if (row.referrers().isWhole()) {
      reading.referrers(row, referrers::add);
      return;
    }
    IdSet found = new IdSet();
    reading.referrers(row, found::add);
    Row after = reading.living(row.id());
    if (after != null && after.used() == row.used()) {
      found.forEach(referrers::add);
    }
  }

  private void followSpared(Reading reading, Viewpoint view) {
    reached = new IdSet();
    for (IdSet rest = set.spared().without(cleared); !rest.isEmpty(); ) {
      IdSet spared = rest.take(index.limits().condemnIds());
      IdBits referents = new IdBits();
      reading.expecting(spared);
      spared.forEach(
          id -> {
            Row row = reading.living(id);
            discount(row == null ? index.row(id) : row);
            if (row != null) {
              reading.referents(row, referents::add);
            }
          });
      IdSet members =
          ask(
              referents.toSet(),
              view,
              (to, ids) -> new FindMembers(to, view.position(), set.sweep(), ids));
      reached.addAll(members);
      if (members.isEmpty()) {
        cleared.addAll(spared);
      }
    }
  }

  private boolean discount(@Nullable Row row) {
    boolean counted =
        row != null
            && row.id() <= examinedThrough
            && set.condemned().contains(row.id())
            && uncounted.add(row.id());
    if (counted) {
      bytes -= Objects.requireNonNull(row).size();
    }
    return counted;
  }

  private IdSet findOutsiders(IdSet ids, Viewpoint view) {
    return ask(
        ids,
        view,
        (to, share) -> new FindOutsiders(to, view.position(), set.sweep(), set.horizon(), share));
  }

  /** Asks the ids' partitions until each has answered, since silence could hide a referrer. */
  private IdSet ask(
      IdSet ids, Viewpoint view, BiFunction<Integer, IdSet, Request<Found>> question) {
    IdSet found = new IdSet();
    var shares = ids.byPartition(replica.partitions()).entrySet();
    for (var wave : Iterables.partition(shares, CALLS_AT_ONCE)) {
      List<Promise<IdSet>> answers = new ArrayList<>();
      for (Map.Entry<Integer, IdSet> share : wave) {
        Request<Found> request = question.apply(share.getKey(), share.getValue());
        answers.add(replica.loop().fork(() -> insist(request, view.inBackground(false))));
      }
      Promise.awaitAll(answers).forEach(found::addAll);
    }
    return found;
  }

  private IdSet insist(Request<Found> request, Viewpoint view) {
    for (long pauseMs = FIRST_RETRY_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_RETRY_MS)) {
      try {
        return copies.ask(request, view).await().ids();
      } catch (Unavailable e) {
        replica.loop().sleep(pauseMs);
        requireOpen();
      }
    }
  }

  private void requireWanted() {
    if (abandoned) {
      throw new Unavailable("this copy no longer witnesses sweep " + set.sweep());
    }
  }

  void requireOpen() {
    requireWanted();
    if (replica.reclaimed().openSet(set.sweep()).filter(set::equals).isEmpty()) {
      throw new Unavailable("sweep " + set.sweep() + " has ended");
    }
  }
}
