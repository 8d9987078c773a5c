package winnow.backup.continuous;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.backup.folder.Stretch;
import winnow.backup.folder.Summary;
import winnow.model.IdSet;

/**
 * Finds the reclaimed objects that a walk from some tops meets, and that stood above those tops. A
 * document's pointer to its deleted folder would bring back all that was in the folder.
 *
 * <p>The references alone cannot tell: a folder and a document that point to each other look the
 * same from either end. So it goes by the backup's history. An object stood above a top if it ever
 * referred to it, and was held from outside, by a way that passes no top, for as long as any top
 * was. If the history shows nothing held from outside, every object that referred to a top counts.
 *
 * <p>The history does not show what an object dropped before the base, or in a gap of the log. So
 * one to which a top already pointed then may have referred to that top too.
 */
final class FormerParents {
  private static final long NEVER = Long.MAX_VALUE;

  /** A reference to one of the members from an object that is none. */
  private static final class Entrance {
    /** The holder's newest version that has it. */
    long seenAt;

    long droppedAt = NEVER;
  }

  private final BackedUpState state;
  private final BlockGraph graph;
  private final IdSet tops;
  private final IdSet members;

  /** By holder, and then by member. */
  private final Map<Long, Map<Long, Entrance>> entrances = new HashMap<>();

  private final IdSet referredToATop = new IdSet();
  private final IdSet mayHaveDroppedATop = new IdSet();

  /** The history has every commit after this TID. */
  private final long completeAfter;

  /**
   * {@code graph} is of that state. The members are all that the tops lead to, and include them.
   */
  FormerParents(BackedUpState state, BlockGraph graph, IdSet tops, IdSet members) {
    this.state = state;
    this.graph = graph;
    this.tops = tops;
    this.members = members;
    completeAfter =
        state.sources().stream()
            .filter(it -> it.isScanned() && it.hasObjects())
            .mapToLong(Stretch::wholeFrom)
            .max()
            .orElse(0);
  }

  /** It reads the history once, and again if there may be any. */
  IdSet find() {
    if (members.size() == tops.size()) {
      return new IdSet();
    }
    IdSet ofMembers = Summary.blocksOf(members);
    IdSet ofTops = Summary.blocksOf(tops);
    state.readHistory(
        part -> part.referred().intersects(ofMembers) || part.held().intersects(ofTops),
        this::noteReferences);
    if (entrances.isEmpty()) {
      return referredToATop;
    }
    referredToATop.addAll(mayHaveDroppedATop);
    if (above(0).isEmpty()) {
      return new IdSet();
    }
    IdSet ofHolders = Summary.blocksOf(IdSet.of(Longs.toArray(entrances.keySet())));
    state.readHistory(part -> part.held().intersects(ofHolders), this::noteDrops);
    return above(
        entrances()
            .filter(it -> tops.contains(it.getKey()))
            .mapToLong(it -> it.getValue().droppedAt)
            .filter(tid -> tid != NEVER)
            .max()
            .orElse(0));
  }

  private void noteReferences(Revision version) {
    long id = version.id();
    for (long ref : version.refs()) {
      if (!members.contains(id) && members.contains(ref)) {
        Entrance entrance =
            entrances
                .computeIfAbsent(id, _ -> new HashMap<>())
                .computeIfAbsent(ref, _ -> new Entrance());
        entrance.seenAt = Math.max(entrance.seenAt, version.tid());
      } else if (tops.contains(ref) && !tops.contains(id)) {
        referredToATop.add(id);
      } else if (tops.contains(id) && version.tid() <= completeAfter) {
        mayHaveDroppedATop.add(ref);
      }
    }
  }

  private void noteDrops(Revision version) {
    Map<Long, Entrance> own = entrances.getOrDefault(version.id(), Map.of());
    Stream<Entrance> concerned =
        version.isWhole()
            ? own.values().stream()
            : LongStream.of(version.dropped())
                .boxed()
                .flatMap(id -> Stream.ofNullable(own.get(id)));
    concerned
        .filter(it -> version.tid() > it.seenAt)
        .forEach(it -> it.droppedAt = Math.min(it.droppedAt, version.tid()));
  }

  private Stream<Map.Entry<Long, Entrance>> entrances() {
    return entrances.values().stream().flatMap(byMember -> byMember.entrySet().stream());
  }

  /**
   * The members on the shortest ways to the tops' referrers, from the entrances that stood until a
   * TID.
   */
  private IdSet above(long until) {
    Long2LongOpenHashMap cameFrom = new Long2LongOpenHashMap();
    LongArrayList reached = new LongArrayList();
    LongLongBiConsumer reach =
        (from, id) -> {
          if (members.contains(id) && !tops.contains(id) && !cameFrom.containsKey(id)) {
            cameFrom.put(id, from);
            reached.add(id);
          }
        };
    entrances()
        .filter(it -> it.getValue().droppedAt >= until)
        .forEach(it -> reach.accept(it.getKey().longValue(), it.getKey().longValue()));
    IdSet above = new IdSet();
    for (int i = 0; i < reached.size(); i++) {
      long id = reached.getLong(i);
      graph.visit(id, ref -> reach.accept(id, ref));
      long step = id;
      while (referredToATop.contains(id) && above.add(step)) {
        step = cameFrom.get(step);
      }
    }
    return above;
  }
}
