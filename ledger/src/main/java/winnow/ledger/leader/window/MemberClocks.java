package winnow.ledger.leader.window;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.message.Cost;
import winnow.model.message.Dispensable;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Keeps a fast clock on the leader from shortening windows, holds and leases. The leader reads the
 * other members' monotonic clocks, and what its own gains on the median member's is left out of the
 * log's clock.
 *
 * <p>A reading is taken between its call and its answer, which bounds the offset between two clocks
 * from both sides. Only a gain that those bounds prove is counted, so slow answers cost nothing.
 */
public final class MemberClocks {
  /** Each can be short by the gain of one such round. */
  public static final long EVERY_MS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(MemberClocks.class);
  private static final long WARN_EVERY_GAINED_MS = 10_000;

  @Dispensable
  @RequestId(value = 0x6e1c84b95d27f30aL, cost = Cost.PROMPT)
  record Read() implements Request<Reading> {}

  /** Only readings with the same {@code origin} can be compared. */
  record Reading(long origin, long millis) {}

  /** What the leader knows of one member's clock. */
  private static final class Comparison {
    final long origin;

    /** The leader's clock is at most so far ahead, apart from the gains that were proved. */
    long mostAheadMs;

    /**
     * The gain that was proved on this member, less all that has counted. Members prove the same
     * gain in different rounds, if their answers are late or missing.
     */
    long uncountedMs;

    Comparison(long origin, long mostAheadMs) {
      this.origin = origin;
      this.mostAheadMs = mostAheadMs;
    }
  }

  private final Loop loop;
  private final Network network;
  private final Supplier<List<String>> others;
  private final Map<String, Comparison> comparisons = new HashMap<>();
  private long comparedAtMs;
  private long gainedMs;
  private long withheldMs;

  /** Every member answers, whether or not it leads. */
  public static void serve(Loop loop, Network network) {
    long origin = loop.wallMicros();
    network.serve(Read.class, _ -> new Reading(origin, loop.millis()));
  }

  public MemberClocks(Loop loop, Network network, Supplier<List<String>> others) {
    this.loop = loop;
    this.network = network;
    this.others = others;
    comparedAtMs = loop.millis();
  }

  /** In a fiber. Of two members in the middle, the slower one counts. */
  public void compare() {
    List<Promise<OptionalLong>> answers =
        others.get().stream().map(member -> loop.fork(() -> gainOn(member))).toList();
    List<Long> gains = new ArrayList<>(List.of(0L));
    Promise.awaitAll(answers).forEach(gain -> gain.ifPresent(gains::add));
    if (gains.size() > 1) {
      comparedAtMs = loop.millis();
    }
    gains.sort(null);
    long medianMs = gains.get(gains.size() / 2);
    comparisons.values().forEach(member -> member.uncountedMs -= medianMs);
    long before = gainedMs;
    gainedMs += medianMs;
    if (gainedMs / WARN_EVERY_GAINED_MS > before / WARN_EVERY_GAINED_MS) {
      LOG.warn(
          "This leader's clock has gained {} ms on the other members', which the log's clock leaves out",
          gainedMs);
    }
  }

  /** Returns how much of a step of the leader's clock counts. The rest pays back its gain. */
  long count(long stepMs) {
    long withheld = Math.min(stepMs, gainedMs - withheldMs);
    withheldMs += withheld;
    return stepMs - withheld;
  }

  private OptionalLong gainOn(String member) {
    long askedMs = loop.millis();
    Reading reading;
    try {
      reading = network.call(member, new Read(), EVERY_MS).await();
    } catch (Unavailable e) {
      return OptionalLong.empty();
    }
    // Each clock is rounded down to a millisecond.
    long least = askedMs - reading.millis() - 1;
    long most = loop.millis() - reading.millis() + 1;
    Comparison known = comparisons.get(member);
    if (known == null || known.origin != reading.origin()) {
      comparisons.put(member, new Comparison(reading.origin(), most));
      return OptionalLong.empty();
    }
    long provedMs = Math.max(0, least - known.mostAheadMs);
    known.mostAheadMs = Math.clamp(known.mostAheadMs, least, most);
    // Any more was gained in rounds that other members have settled, so this one's clock is slow.
    long unsettledMs = loop.millis() - comparedAtMs + EVERY_MS;
    known.uncountedMs = Math.clamp(known.uncountedMs + provedMs, 0, unsettledMs);
    return OptionalLong.of(known.uncountedMs);
  }
}
