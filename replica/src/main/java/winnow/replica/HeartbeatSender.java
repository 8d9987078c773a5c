package winnow.replica;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.runtime.Disk;
import winnow.runtime.Gauge;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** Sends a node's heartbeats: through its relay if it has one that works, else to the leader. */
final class HeartbeatSender {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);
  private static final int BEATS_A_COMPLAINT = 40;
  private static final long RELAY_TIMEOUT_MS = 400;
  private static final long LEDGER_TIMEOUT_MS = 1_000;
  private static final int RELAYS_TO_TRY = 2;

  /** Longer than an election takes. */
  private static final long HEARD_FOR_MS = 5_000;

  private final Host host;
  private final Loop loop;
  private final Network network;
  private final Membership membership;
  private final Cluster cluster;
  private final DrainMark drainMark;
  private final long incarnation;
  private final Gauge reserve;
  private final Gauge total;
  private final Gauge ready;
  private long heardUntilMs = Long.MIN_VALUE;
  private long sequence;
  private int relaysSkipped;
  private long unheard;

  HeartbeatSender(Host host, Loop loop, Membership membership) {
    this.host = host;
    this.loop = loop;
    this.network = host.network(loop);
    this.membership = membership;
    this.cluster = membership.cluster(loop);
    this.drainMark = new DrainMark(host.disk(), loop, membership.peers().self());
    this.reserve = new Gauge(host.counters(), Heartbeat.DISK_RESERVE_BYTES);
    this.total = new Gauge(host.counters(), Heartbeat.DISK_TOTAL_BYTES);
    this.ready = new Gauge(host.counters(), Heartbeat.READY);
    this.incarnation = loop.random().nextLong();
  }

  /** Each beat goes on its own, so that a lost one does not delay the next. */
  void start() {
    network.serve(Heartbeat.GetIncarnation.class, _ -> new Heartbeat.Incarnation(incarnation));
    loop.repeat(Heartbeat.INTERVAL_MS, () -> loop.fork(this::beatAndNote));
  }

  private Request.Done beatAndNote() {
    ready.show(loop.millis() < heardUntilMs && servesAllCopies() ? 1 : 0);
    Request.Done heard = beat();
    heardUntilMs = loop.millis() + HEARD_FOR_MS;
    return heard;
  }

  /** A ledger member reports one copy, which serves once the member is proven. */
  private boolean servesAllCopies() {
    List<Heartbeat.Progress> copies = membership.progress();
    return membership.topology() != null
        && copies.size() >= membership.placedCopies()
        && copies.stream().allMatch(Heartbeat.Progress::serving);
  }

  private Request.Done beat() {
    Disk disk = host.disk();
    reserve.show(disk.reserveBytes());
    total.show(disk.totalBytes());
    LedgerCalls.Heartbeats beat =
        LedgerCalls.Heartbeats.of(
            List.of(
                new Heartbeat(
                    membership.peers().self(),
                    incarnation,
                    ++sequence,
                    drainMark.isSet(membership.topology()),
                    disk.space(),
                    disk.freeBytes(),
                    membership.progress(),
                    host.counters().read(),
                    membership.seen(),
                    membership.oldFilesMs())));
    List<String> relays = membership.relays();
    for (int i = 0; i < Math.min(RELAYS_TO_TRY, relays.size()); i++) {
      int skipped = relaysSkipped;
      try {
        return network.call(relays.get(skipped % relays.size()), beat, RELAY_TIMEOUT_MS).await();
      } catch (Unavailable e) {
        relaysSkipped = Math.max(relaysSkipped, skipped + 1);
      }
    }
    try {
      return cluster.askLedger(beat, LEDGER_TIMEOUT_MS);
    } catch (Unavailable e) {
      if (++unheard % BEATS_A_COMPLAINT == 0) {
        LOG.warn("The ledger does not hear this node: {}", e.getMessage());
      }
      throw e;
    }
  }
}
