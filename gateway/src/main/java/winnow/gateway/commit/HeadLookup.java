package winnow.gateway.commit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Allowance;
import winnow.gateway.GatewayTuning;
import winnow.gateway.RecentReadCache;
import winnow.gateway.RecentReadCache.Sighting;
import winnow.gateway.Refusal;
import winnow.gateway.Scatter;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Head;
import winnow.replica.Cluster;
import winnow.runtime.Loop;

/** Finds the heads for one {@link Validation}, and keeps the oldest position among the answers. */
final class HeadLookup {
  /** With one more answer of a store, it is still within the leader's memory. */
  private static final long SLOW_MS = 2_000;

  private static final Head ABSENT = new Head(StoreCalls.State.ABSENT, 0, 0, new long[0]);

  private final Loop loop;
  private final Cluster cluster;
  private final RecentReadCache sightings;
  private final long mostRefs;
  private final GatewayTuning tuning;
  private final LongUnaryOperator need;
  private final LongFunction<@Nullable Sighting> recent;
  private final Runnable whileSlow;
  private final long term;
  private long slowAtMs;
  private long position = Long.MAX_VALUE;

  /**
   * Stores are asked for whatever {@code recent} does not supply. {@code need} gives the position
   * that one must have reached, from the newest version that is expected of it. {@code whileSlow}
   * runs every few seconds, between questions.
   */
  HeadLookup(
      Loop loop,
      Cluster cluster,
      RecentReadCache sightings,
      long mostRefs,
      GatewayTuning tuning,
      LongUnaryOperator need,
      LongFunction<@Nullable Sighting> recent,
      Runnable whileSlow) {
    this.whileSlow = whileSlow;
    slowAtMs = loop.millis() + SLOW_MS;
    this.loop = loop;
    this.cluster = cluster;
    this.sightings = sightings;
    this.mostRefs = mostRefs;
    this.tuning = tuning;
    this.need = need;
    this.recent = recent;
    term = cluster.topology().term();
  }

  /** The newest when it began. The leader of any other term does not trust what it finds. */
  long term() {
    return term;
  }

  long position() {
    return position;
  }

  /**
   * In a fiber. The first {@code withRefs} heads come with their references, if they have the
   * expected version. A sighting is used only if it has at least the version given here. With
   * {@code presumesCreates}, those of the first that expect no version are taken to be absent.
   */
  Head[] inspect(long[] ids, long[] versions, int withRefs, boolean presumesCreates) {
    Head[] heads = new Head[ids.length];
    IntArrayList unseen = new IntArrayList();
    int unseenWithRefs = 0;
    for (int i = 0; i < ids.length; i++) {
      Sighting seen = recent.apply(ids[i]);
      if (presumesCreates && i < withRefs && versions[i] == 0) {
        heads[i] = ABSENT;
      } else if (seen != null
          && (i >= versions.length || decides(seen, versions[i], i < withRefs))) {
        heads[i] = seen.head();
        position = Math.min(position, seen.position());
      } else {
        unseen.add(i);
        unseenWithRefs += i < withRefs ? 1 : 0;
      }
    }
    long[] unseenIds = new long[unseen.size()];
    Arrays.setAll(unseenIds, i -> ids[unseen.getInt(i)]);
    IntToLongFunction expected =
        i -> unseen.getInt(i) < versions.length ? versions[unseen.getInt(i)] : 0;
    List<Head> answers = askStores(unseenIds, expected, unseenWithRefs);
    for (int i = 0; i < unseenIds.length; i++) {
      heads[unseen.getInt(i)] = answers.get(i);
    }
    return heads;
  }

  /** Versions only grow, so a later one than the expected is a conflict at any store too. */
  private static boolean decides(Sighting seen, long expected, boolean needsRefs) {
    long version = seen.head().version();
    return version == expected ? seen.withRefs() || !needsRefs : version > expected;
  }

  private List<Head> askStores(long[] ids, IntToLongFunction expected, int withRefs) {
    int partitions = cluster.topology().partitions();
    Allowance refs =
        new Allowance(mostRefs, Math.clamp(withRefs, 1, partitions), HeadLookup::replacesTooMuch);
    Scatter.Question<Head> inspect =
        (partition, own, positions) -> {
          if (loop.millis() >= slowAtMs) {
            slowAtMs = loop.millis() + SLOW_MS;
            whileSlow.run();
          }
          int found = Arrays.binarySearch(positions, withRefs);
          int split = found < 0 ? -found - 1 : found;
          long[] written = Arrays.copyOf(own, split);
          long[] versions = Arrays.stream(positions, 0, split).mapToLong(expected).toArray();
          long[] others = Arrays.copyOfRange(own, split, own.length);
          long from =
              need.applyAsLong(Arrays.stream(positions).mapToLong(expected).max().orElse(0));
          StoreCalls.Inspected answer =
              refs.fetch(
                  maxRefs ->
                      cluster.askCopy(
                          Role.STORE,
                          new StoreCalls.Inspect(
                              partition, from, written, versions, others, maxRefs)),
                  HeadLookup::refsIn);
          position = Math.min(position, answer.position());
          // Those that are about to be written would be out of date at once.
          for (int i = split; i < own.length; i++) {
            sightings.note(
                new Sighting(own[i], answer.position(), term, answer.heads().get(i), false));
          }
          return answer.heads();
        };
    return Scatter.ask(
        loop, partitions, ids, Scatter.inPieces(inspect, tuning.inspectedIds(partitions)));
  }

  private static long refsIn(StoreCalls.Inspected answer) {
    return answer.heads().isEmpty()
        ? Allowance.EXCEEDED
        : answer.heads().stream().mapToLong(head -> head.refs().length).sum();
  }

  static Refusal replacesTooMuch() {
    return new Refusal(
        Refusal.Code.TOO_LARGE,
        "the versions that this commit replaces hold more than "
            + Api.MAX_REPLACED_REFS
            + " references; write fewer of these objects at a time");
  }
}
