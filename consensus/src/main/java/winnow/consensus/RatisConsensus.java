package winnow.consensus;

import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.consensus.pace.LeaderPace;
import winnow.consensus.restart.LeaderExitWatch;
import winnow.consensus.restart.LeaderHandover;
import winnow.consensus.restart.Losses;
import winnow.consensus.restart.MemberCalls;
import winnow.consensus.restart.Participant;
import winnow.consensus.restart.RestartRule;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;
import winnow.model.message.Request;
import winnow.runtime.Addressing;
import winnow.runtime.Consensus;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Gauge;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * The replicated log, on Apache Ratis.
 *
 * <p>Ratis runs only on a log that carries on from the ledger's saved state. Whenever that stops
 * being so, because the state was copied from the leader or the log proved damaged, the server is
 * closed, the folder reconciled and a new server opened, just as at the start.
 */
public final class RatisConsensus implements Consensus, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisConsensus.class);
  private static final long UPKEEP_MS = 100;

  /** Members authenticate each other with these. */
  public record Tls(KeyManager keys, TrustManager trust) {}

  /**
   * Addresses are those of the nodes; Ratis listens on the port after.
   *
   * @param members in the same order on every node: a member is known by its position
   */
  public record Settings(
      Path folder, String clusterId, String self, List<String> members, @Nullable Tls tls) {
    public Settings {
      members = List.copyOf(members);
      if (!members.contains(self)) {
        throw new IllegalArgumentException(
            self + " is not one of the ledger's members, " + members + "; correct either");
      }
      if (members.size() % 2 == 0 || new HashSet<>(members).size() != members.size()) {
        throw new IllegalArgumentException(
            "the ledger needs an odd number of different members, such as 3 or 5, not " + members);
      }
    }

    RaftGroupId groupId() {
      return RaftGroupId.valueOf(
          UUID.nameUUIDFromBytes(clusterId.getBytes(StandardCharsets.UTF_8)));
    }

    RaftPeerId peerId(String member) {
      return RaftPeerId.valueOf("member-" + (members.indexOf(member) + 1));
    }

    String address(RaftPeerId id) {
      return members.stream().filter(member -> peerId(member).equals(id)).findAny().orElseThrow();
    }

    List<RaftPeer> peers() {
      return members.stream()
          .map(
              member ->
                  RaftPeer.newBuilder()
                      .setId(peerId(member))
                      .setAddress(raftAddress(member).toString())
                      .build())
          .toList();
    }

    static HostAndPort raftAddress(String member) {
      HostAndPort node = HostAndPort.fromString(member);
      return HostAndPort.fromParts(node.getHost(), node.getPort() + 1);
    }
  }

  private final Loop loop;
  private final Network network;
  private final Addressing addressing;
  private final Settings settings;
  private final MemberFile member;
  private final LogFolder folder;
  private final RestartRule rule;
  private final LeaderPace pace;

  private volatile @Nullable OpenLog log;
  private volatile boolean closed;
  private volatile ToLongFunction<byte[]> databaseOf = _ -> 0;
  private @Nullable Dispatch dispatch;
  private Place saved = Place.START;
  private long cut = Place.START.index();

  /** Stores may still need the log from here, though the saved state is past it. */
  private long firstNeeded = Long.MAX_VALUE;

  public RatisConsensus(Host host, Loop loop, Network network, Settings settings) {
    this.addressing = host.addressing();
    this.loop = loop;
    this.network = network;
    this.settings = settings;
    member = new MemberFile(settings);
    folder = new LogFolder(settings, member);
    Participant participant =
        new RatisParticipant(
            loop, this::log, member, addressing, entry -> databaseOf.applyAsLong(entry));
    rule = new RestartRule(loop, network, settings.self(), settings.members(), participant);
    var seat = new RatisSeat(this, new Gauge(host.counters(), Heartbeat.SLOW_PREDECESSOR));
    pace = new LeaderPace(loop, network, settings.self(), settings.members(), seat);
  }

  @Override
  public void start(Place from, Listener listener) {
    saved = from;
    databaseOf = listener::databaseOf;
    rule.start();
    pace.start();
    new LeaderExitWatch(
            loop,
            network,
            settings.self(),
            settings.members(),
            new RatisVoter(loop, this::log, settings))
        .start();
    network.serve(
        MemberCalls.Stand.class,
        _ -> {
          Blocking.await(loop, log()::stand);
          return new Request.Done();
        });
    network.serve(MemberCalls.GetNewestEntry.class, _ -> newest(Optional::of).orElse(new byte[0]));
    network.serve(MemberCalls.GetNewestCut.class, _ -> newestCut());
    loop.spawn(
        () -> {
          long delivered = from.index();
          LogRoom room = Blocking.await(loop, () -> new LogRoom(settings.folder()));
          boolean lacksRoom = room.isExhausted();
          while (!closed) {
            if (lacksRoom) {
              room.awaitEnoughToOpen(loop);
            }
            Dispatch run = new Dispatch(loop, listener, pace, delivered, room);
            dispatch = run;
            runLog(run);
            delivered = closed ? delivered : recover(run, listener);
            Blocking.await(loop, this::closeLog);
            lacksRoom = !closed && run.ranOutOfSpace();
          }
        });
  }

  /** In a fiber. */
  private LedgerRecord.Cut newestCut() {
    LedgerRecord.Cut cut =
        newest(entry -> Losses.lastIn(entry, LedgerRecord.Cut.class))
            .orElse(new LedgerRecord.Cut(0, 0));
    return newest(entry -> Losses.lastIn(entry, LedgerRecord.Placement.class))
        .map(placement -> Losses.afterImport(cut, placement.topology()))
        .orElse(cut);
  }

  /** In a fiber. */
  private <T> Optional<T> newest(Function<byte[], Optional<T>> find) {
    OpenLog open = log();
    return loop.offload(() -> open.newest(find)).await();
  }

  private void runLog(Dispatch run) {
    Place from = saved;
    if (Blocking.await(loop, () -> folder.reconcile(from))) {
      rule.forget();
    }
    Blocking.await(loop, () -> openLog(from, run))
        .ifPresent(
            open -> {
              run.attach(open);
              boolean tidied = false;
              while (!run.endsWithin(UPKEEP_MS) && open.isAlive() && !run.ranOutOfSpace()) {
                open.redialSilentFollowers();
                if (!tidied && proven()) {
                  tidied = Blocking.await(loop, folder::deleteSetAside);
                }
                purge(open, saved, cut);
              }
            });
    run.end();
  }

  private void purge(OpenLog open, Place durable, long upTo) {
    long now = loop.millis();
    try {
      Blocking.await(
          loop,
          () -> {
            open.release(durable, upTo, now);
            return true;
          });
    } catch (Unavailable e) {
      // Those entries are gone already, or the log has just closed.
    }
  }

  /** Does what the end of the run calls for, and returns the index that the listener is then at. */
  private long recover(Dispatch run, Listener listener) {
    RaftPeerId source = run.copySource();
    if (source == null || run.ranOutOfSpace()) {
      LOG.error(
          "the ledger's log in {} {}",
          settings.folder(),
          run.ranOutOfSpace()
              ? "has no space left; this member waits until there is some"
              : "could not be read; opening it anew");
      rule.forget();
      return run.delivered();
    }
    try {
      // The old server stays up meanwhile, so the leader sees this member and holds its cut.
      saved = listener.copyState(settings.address(source)).await();
      cut = Place.START.index();
      firstNeeded = saved.index() + 1;
      return saved.index();
    } catch (Unavailable e) {
      LOG.warn("could not copy the ledger's state, and will try again: {}", e.getMessage());
      loop.sleep(UPKEEP_MS);
      return run.delivered();
    }
  }

  private synchronized Optional<OpenLog> openLog(Place from, Events events) throws IOException {
    if (!closed) {
      log = new OpenLog(settings, folder, from, rule::admission, addressing::database, events);
      notifyAll();
    }
    return Optional.ofNullable(log);
  }

  private synchronized boolean closeLog() throws IOException {
    OpenLog open = log;
    log = null;
    notifyAll();
    if (open != null) {
      open.close();
    }
    return true;
  }

  @Override
  public void append(long term, byte[] entry) {
    OpenLog open = log;
    if (open != null && dispatch != null && term == dispatch.leadingTerm()) {
      pace.appended(term, entry.length);
      open.appends().append(term, entry);
    }
  }

  /**
   * Waits while the log is being opened: to its caller, Unavailable means that entries are gone.
   */
  @Override
  public byte @Nullable [] read(long index) {
    while (true) {
      OpenLog open = awaitLog();
      try {
        return open.read(index);
      } catch (Unavailable e) {
        if (open.equals(log)) {
          throw e;
        }
      }
    }
  }

  private synchronized OpenLog awaitLog() {
    try {
      while (log == null && !closed) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return log();
  }

  @Override
  public void release(Place durable, long upTo) {
    // Any other place is of a state that is being, or has been, replaced by a copy.
    if (dispatch != null
        && durable.index() >= saved.index()
        && durable.index() <= dispatch.delivered()) {
      saved = durable;
      cut = upTo;
      firstNeeded = upTo + 1;
    }
  }

  @Override
  public long firstHeld() {
    OpenLog open = log;
    return open == null ? 0 : open.firstHeld();
  }

  @Override
  public void handOver() {
    Blocking.await(loop, log()::handOver);
  }

  /** Passes the lead on, if this member has it, and then runs {@code done}. Any thread may call. */
  public void retire(Runnable done) {
    loop.execute(() -> loop.fork(() -> passOnTheLead(Set.of())).whenDone(done));
  }

  /** In a fiber. Returns whether this member led. */
  boolean passOnTheLead(Set<String> preferred) {
    OpenLog open = log();
    boolean leads = open.leads(open.term());
    if (leads) {
      new LeaderHandover(loop, network, settings.self(), settings.members())
          .passOn(
              preferred,
              () -> {
                handOver();
                return open.term();
              });
    }
    return leads;
  }

  @Override
  public boolean proven() {
    return rule.proven() && folder.firstIndex() <= firstNeeded;
  }

  @Override
  public long term() {
    if (!rule.proven()) {
      throw new Unavailable("this ledger member restarted, and is not proven yet");
    }
    return log().term();
  }

  @Override
  public long epochAbove() {
    return member.epochAbove();
  }

  /** Stops the server and frees its port and folder. Blocks; any thread but the loop's may call. */
  @Override
  public void close() throws IOException {
    closed = true;
    closeLog();
  }

  OpenLog log() {
    OpenLog open = log;
    if (open == null) {
      throw new Unavailable("this ledger member's log is not open");
    }
    return open;
  }
}
