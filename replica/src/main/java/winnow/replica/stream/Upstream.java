package winnow.replica.stream;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.replica.Membership;
import winnow.replica.routing.LedgerRoute;
import winnow.replica.routing.Race;
import winnow.replica.stream.StreamCalls.Answer;
import winnow.replica.stream.StreamCalls.Pull;
import winnow.replica.stream.StreamCalls.Records;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One puller's choice of feed: its relay, else the leader, which hears of commits first, else any
 * ledger member.
 *
 * <p>The log ticks, so a feed that has nothing new after holding a pull is cut off or stalled, and
 * is left like one that failed. A silent feed's pull stays open while the next is asked, since its
 * answer may only be large.
 */
public final class Upstream {
  public static final long BEHIND_MS = 1_000;

  private static final long PATIENCE_MS = StreamCalls.HOLD_MS + 200;
  private static final long PATIENCE_WHEN_BEHIND_MS = 2_000;
  private static final long FIRST_TIMEOUT_MS = 3_000;
  private static final long LONGEST_TIMEOUT_MS = 30_000;
  private static final long AVOID_STALLED_MS = 300;
  private static final long AVOID_SILENT_MS = 3_000;
  private static final long RETRY_PAUSE_MS = 50;
  private static final long HURRY_AGAIN_MS = 5;
  private static final long WRITTEN_TIMEOUT_MS = 50;

  private final Loop loop;
  private final Network network;
  private final Membership membership;
  private final LedgerRoute ledger;
  private final Map<String, Long> avoidedUntil = new HashMap<>();
  private @Nullable Pull underWay;
  private String asked = "";
  private boolean hurried;
  private boolean behind;

  public Upstream(Loop loop, Network network, Membership membership, LedgerRoute ledger) {
    this.loop = loop;
    this.network = network;
    this.membership = membership;
    this.ledger = ledger;
  }

  /** Whether the last answer left much of the log still to be pulled. */
  public boolean isBehind() {
    return behind;
  }

  /** In a fiber: asks the feed that was last pulled from. Empty unless it answers at once. */
  public Optional<int[]> written(StreamCalls.GetWritten request) {
    if (asked.isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(network.call(asked, request, WRITTEN_TIMEOUT_MS).await().partitions());
    } catch (Unavailable e) {
      return Optional.empty();
    }
  }

  /** Makes the pull that is under way end as soon as the log has moved. */
  public void hurry() {
    if (!hurried) {
      hurried = true;
      sendHurry(underWay);
    }
  }

  /** A Hurry that finds no pull being held has crossed its answer, or else overtaken it. */
  private void sendHurry(@Nullable Pull pull) {
    if (pull != null && pull.equals(underWay)) {
      Promise<Request.Done> heard =
          network.call(asked, new StreamCalls.Hurry(pull.audience(), pull.id()), PATIENCE_MS);
      heard.whenDone(
          () -> {
            if (!heard.succeeded()) {
              loop.after(HURRY_AGAIN_MS, () -> sendHurry(pull));
            }
          });
    }
  }

  /**
   * In a fiber: waits for as long as it takes some feed to answer. The answer is Gone only if no
   * ledger member that can be reached has the records.
   */
  public Answer pull(Role audience, boolean eager, int[] partitions, List<Position> positions) {
    hurried = eager;
    Race<Answer> race = new Race<>();
    List<String> tried = new ArrayList<>();
    Answer gone = null;
    long start = loop.millis();
    while (true) {
      String source = choose(tried);
      if (source != null) {
        Pull pull = new Pull(audience, loop.random().nextLong(), hurried, partitions, positions);
        long timeout = Math.clamp(loop.millis() - start, FIRST_TIMEOUT_MS, LONGEST_TIMEOUT_MS);
        tried.add(source);
        race.add(source, network.call(source, pull, timeout));
        asked = source;
        underWay = pull;
      } else if (gone != null) {
        return gone;
      } else {
        tried.removeIf(address -> !race.isRunning(address));
      }
      long patience = behind ? PATIENCE_WHEN_BEHIND_MS : PATIENCE_MS;
      Race.Finished<Answer> finished = race.next(source == null ? RETRY_PAUSE_MS : patience);
      underWay = null;
      if (finished == null) {
        if (source != null) {
          avoid(source, AVOID_SILENT_MS);
        }
      } else if (!finished.outcome().succeeded()
          || isOfAnotherHistory(finished.outcome().await())) {
        avoid(finished.address(), AVOID_SILENT_MS);
      } else {
        Answer answer = finished.outcome().await();
        if (isFinal(finished.address(), answer, positions, race.isIdle())) {
          return answer;
        }
        if (answer instanceof StreamCalls.Gone) {
          tried.addAll(membership.relays());
          gone = membership.ledgers().contains(finished.address()) ? answer : gone;
        }
      }
    }
  }

  /** A member that returns after a forced recovery still has the commits that were given up. */
  private boolean isOfAnotherHistory(Answer answer) {
    Topology topology = membership.topology();
    return topology != null
        && answer instanceof Records records
        && topology.skipped(records.head());
  }

  private boolean isFinal(
      String source, Answer answer, List<Position> positions, boolean onlyHope) {
    if (!(answer instanceof Records records)) {
      return answer instanceof StreamCalls.Diverged;
    }
    if (!records.leading() && membership.relays().isEmpty()) {
      ledger.lookForLeader();
    }
    for (Position position : positions) {
      if (records.through() > position.tid()) {
        avoidedUntil.remove(source);
        behind = records.lagMs() > BEHIND_MS;
        return true;
      }
    }
    avoid(source, AVOID_STALLED_MS);
    // A ledger node that waits to be added has no log, and would take a new copy for up to date.
    return onlyHope && records.head() > 0 && records.through() == records.head();
  }

  /** The first that is not avoided, or else the one that will be forgiven soonest. */
  private @Nullable String choose(List<String> tried) {
    List<String> sources = new ArrayList<>(membership.relays());
    // Old records come off the disk, which is work that the leader should be spared.
    if (behind || !sources.isEmpty()) {
      List<String> followers = new ArrayList<>(membership.ledgers());
      followers.remove(ledger.leader());
      Collections.rotate(followers, membership.peers().self().name().hashCode());
      sources.addAll(followers);
    }
    sources.add(ledger.leader());
    sources.addAll(membership.ledgers());
    long now = loop.millis();
    String best = null;
    long soonest = Long.MAX_VALUE;
    for (String source : sources) {
      long forgiven = Math.max(now, avoidedUntil.getOrDefault(source, now));
      if (forgiven < soonest && !tried.contains(source)) {
        best = source;
        soonest = forgiven;
      }
    }
    return best;
  }

  private void avoid(String source, long millis) {
    avoidedUntil.put(source, loop.millis() + millis);
    if (source.equals(ledger.leader()) && membership.relays().isEmpty()) {
      ledger.lookForLeader();
    }
  }
}
