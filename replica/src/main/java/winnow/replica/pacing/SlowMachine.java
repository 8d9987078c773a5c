package winnow.replica.pacing;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.codec.Since;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.Gauge;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/**
 * Notices that this node's process is kept from running again and again, so that work can leave it.
 * It watches how late an idle loop's timers ring. One long pause counts for little.
 */
public final class SlowMachine {
  private static final Logger LOG = LoggerFactory.getLogger(SlowMachine.class);
  private static final String COUNTER = "machine_slow";
  private static final long BEAT_MS = 100;
  private static final long TOLERATED_MS = 50;
  private static final long MOST_COUNTED_MS = 300;
  private static final long SLOW_AT_MS = 2_500;
  private static final long FIRST_REST_MS = 60_000;
  private static final long LONGEST_REST_MS = 3_600_000;
  private static final long ASK_MS = 3_000;

  @Since(5)
  @RequestId(value = 0x7b3e91d4a60c58f2L, cost = Cost.PROMPT)
  record Ask() implements Request<Answer> {}

  record Answer(boolean slow) {}

  private final Loop loop;
  private final Gauge shown;
  private long lostMs;
  private long slowUntilMs;
  private boolean slow;

  /** It doubles each time, since every move of a long walk begins that walk again. */
  private long restMs = FIRST_REST_MS;

  private SlowMachine(Host host, Loop loop) {
    this.loop = loop;
    shown = new Gauge(host.counters(), COUNTER);
    host.network(loop).serve(Ask.class, _ -> new Answer(slow));
  }

  public static void watch(Host host) {
    Loop loop = host.newLoop("pulse");
    loop.execute(() -> new SlowMachine(host, loop).beat(loop.millis()));
  }

  public static boolean isSlow(Host host) {
    return host.counters().get(COUNTER).sum() > 0;
  }

  /** In a fiber: for the address of each collector that answers, whether it is slow. */
  public static Map<String, Boolean> askCollectors(Network network, Topology topology) {

    List<String> up =
        topology.nodes(Role.COLLECTOR).stream()
            .filter(Topology.Node::up)
            .map(node -> node.member().address())
            .toList();
    return Maps.transformValues(network.canvass(up, new Ask(), ASK_MS), Answer::slow);
  }

  private void beat(long dueMs) {
    long nowMs = loop.millis();
    lostMs =
        Math.clamp(
            lostMs + Math.clamp(nowMs - dueMs, 0, MOST_COUNTED_MS) - TOLERATED_MS, 0, SLOW_AT_MS);
    if (lostMs == SLOW_AT_MS) {
      if (!slow) {
        LOG.warn("This node's machine is slow, so it leaves what work it can to other collectors");
      }
      slow = true;
      slowUntilMs = nowMs + restMs;
    } else if (slow && nowMs >= slowUntilMs) {
      LOG.info("This node's machine has recovered");
      slow = false;
      restMs = Math.min(2 * restMs, LONGEST_REST_MS);
    }
    shown.show(slow ? 1 : 0);
    loop.after(BEAT_MS, () -> beat(nowMs + BEAT_MS + loop.timerSlackMs()));
  }
}
