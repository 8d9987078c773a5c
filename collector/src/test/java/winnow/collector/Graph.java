package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.ReferenceDiff;
import winnow.model.log.Write;

/** The true graph, which judges every reclaim by brute force and shares nothing with the index. */
final class Graph {
  private record Stored(long[] refs, int size) {}

  private final Map<Long, Stored> living = new TreeMap<>();
  private final IdSet reclaimed = new IdSet();

  /** The last commit at which each object could be reached from one that the commit used. */
  private final Long2LongOpenHashMap protectedAt = new Long2LongOpenHashMap();

  IdSet living() {
    IdSet ids = new IdSet();
    living.keySet().forEach(ids::add);
    return ids;
  }

  boolean has(long id) {
    return living.containsKey(id);
  }

  IdSet reclaimed() {
    return reclaimed;
  }

  long[] refs(long id) {
    return living.get(id).refs();
  }

  long bytes(long... ids) {
    return Arrays.stream(ids).map(id -> living.get(id).size()).sum();
  }

  IdSet garbage() {
    return living().without(reach(IdSet.of(Ids.ROOT)));
  }

  Map<Long, IdSet> referrers() {
    Map<Long, IdSet> referrers = new TreeMap<>();
    living.keySet().forEach(id -> referrers.put(id, new IdSet()));
    living.forEach(
        (id, object) -> {
          for (long referent : ReferenceDiff.referents(id, object.refs())) {
            referrers.get(referent).add(id);
          }
        });
    return referrers;
  }

  void commit(long tid, List<Write> writes) {
    IdSet used = new IdSet();
    for (Write write : writes) {
      living.put(write.id(), new Stored(write.refs(), write.size()));
      used.add(write.id());
      used.addAll(IdSet.of(write.diff().added()));
      used.addAll(IdSet.of(write.diff().dropped()));
    }
    reach(used).forEach(id -> protectedAt.put(id, tid));
  }

  void reclaim(IdSet ids, long floor, long claimedBytes) {
    assertThat(ids.without(living())).as("reclaimed twice").isEqualTo(IdSet.of());
    assertThat(ids.without(garbage())).as("reclaimed while reachable").isEqualTo(IdSet.of());
    long bytes = 0;
    for (long id : ids.toArray()) {
      assertThat(protectedAt.get(id))
          .as("%d reclaimed in its window", id)
          .isLessThanOrEqualTo(floor);
      bytes += living.remove(id).size();
    }
    assertThat(claimedBytes).as("bytes reclaimed").isEqualTo(bytes);
    reclaimed.addAll(ids);
    living.forEach(
        (id, object) -> {
          if (Arrays.stream(object.refs()).anyMatch(ids::contains)) {
            throw new AssertionError(id + " is left with a dangling reference");
          }
        });
  }

  private IdSet reach(IdSet from) {
    IdSet seen = from.copy();
    LongArrayList todo = LongArrayList.wrap(from.toArray());
    while (!todo.isEmpty()) {
      for (long referent : refs(todo.popLong())) {
        if (seen.add(referent)) {
          todo.add(referent);
        }
      }
    }
    return seen;
  }
}
