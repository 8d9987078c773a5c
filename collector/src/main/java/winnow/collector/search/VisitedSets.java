package winnow.collector.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import winnow.collector.index.CollectorTuning;
import winnow.gate.OpenSet;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.replica.Reclaimed;
import winnow.runtime.Loop;

/**
 * What each flood has visited in this partition, so that it does not go over that again. Soft
 * state: a flood that finds none only repeats some work.
 *
 * <p>A trail's name is good for one request and comes back only in the reply. So a trail never
 * holds an id from a reply that was lost, or from a request that was delivered twice.
 */
final class VisitedSets {

  private static final class Trail {
    SearchCalls.Walker walker;
    final IdSet fence;
    final IdBits visited = new IdBits();

    long lastUsedMs;

    Trail(SearchCalls.Follow request) {
      walker = request.walker();
      fence = request.fence();
    }
  }

  /** A trail while one request adds to it. */
  record Open(long name, IdSet fence, IdBits visited) {}

  private final Loop loop;
  private final long keepMs;
  private final int largeSet;
  private final Reclaimed reclaimed;
  private final Long2ObjectLinkedOpenHashMap<Trail> trails = new Long2ObjectLinkedOpenHashMap<>();

  /** The few trails that younger sweeps must leave alone. */
  private final Set<Trail> claims = new LinkedHashSet<>();

  /**
   * When each finished sweep was forgotten. Its last requests may still be on their way, and claims
   * left by those would park the next attempt, whose own stragglers would park the one after.
   */
  private final Map<Long, Long> forgottenAtMs = new HashMap<>();

  VisitedSets(Loop loop, Reclaimed reclaimed, CollectorTuning limits) {
    keepMs = limits.searching().trailMs();
    largeSet = limits.early().objects();
    this.reclaimed = reclaimed;
    this.loop = loop;
  }

  Open open(SearchCalls.Follow request) {
    Trail trail =
        Objects.requireNonNullElseGet(trails.remove(request.trail()), () -> new Trail(request));
    trail.walker = request.walker();
    trail.lastUsedMs = loop.millis();
    if (request.walker().claims() && !forgottenAtMs.containsKey(request.walker().sweep())) {
      claims.add(trail);
    }
    long name = loop.random().nextLong(1, Long.MAX_VALUE);
    trails.put(name, trail);
    return new Open(name, trail.fence, trail.visited);
  }

  /** Those of the ids that older sweeps have claimed, by sweep. */
  Map<Long, IdSet> claimed(SearchCalls.Walker walker, IdBits ids) {
    Map<Long, IdSet> claimed = new LinkedHashMap<>();
    BiConsumer<Long, IdSet> note =
        (sweep, some) -> {
          if (!some.isEmpty()) {
            claimed.computeIfAbsent(sweep, _ -> new IdSet()).addAll(some);
          }
        };
    for (Trail trail : claims) {
      if (trail.walker.goesBefore(walker)) {
        note.accept(trail.walker.sweep(), ids.and(trail.visited));
      }
    }
    // A large set that is condemned already would otherwise be walked again by each who meets it.
    for (OpenSet set : reclaimed.openSets()) {
      if (set.sweep() != walker.sweep()
          && set.horizon() <= walker.horizon()
          && set.close().filter(close -> close.objects() >= largeSet).isPresent()) {
        note.accept(set.sweep(), set.membersAmong(ids.toSet()));
      }
    }
    return claimed;
  }

  void forget(long sweep) {
    forgottenAtMs.put(sweep, loop.millis());
    drop(trail -> trail.walker.sweep() == sweep);
  }

  /** A sweep that is still open keeps its claims, however long ago it walked. */
  void expire() {
    long now = loop.millis();
    forgottenAtMs.values().removeIf(at -> now - at > keepMs);
    drop(trail -> now - trail.lastUsedMs > keepMs && !isBeingCondemned(trail.walker.sweep()));
  }

  private boolean isBeingCondemned(long sweep) {
    return reclaimed.openSet(sweep).filter(set -> set.close().isEmpty()).isPresent();
  }

  private void drop(Predicate<Trail> over) {
    trails.values().removeIf(over);
    claims.removeIf(over);
  }
}
