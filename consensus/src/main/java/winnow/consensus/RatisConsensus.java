package winnow.consensus;

import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.consensus.pace.LeaderPace;
import winnow.consensus.restart.KnownMembers;
import winnow.consensus.restart.LeaderExitWatch;
import winnow.consensus.restart.LeaderHandover;
import winnow.consensus.restart.LoneTerms;
import winnow.consensus.restart.Losses;
import winnow.consensus.restart.MemberCalls;
import winnow.consensus.restart.MemberChange;
import winnow.consensus.restart.Participant;
import winnow.consensus.restart.RestartRule;
import winnow.consensus.restart.Seat;
import winnow.model.LedgerMembers;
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
   * @param members in the same order on every node, since a founder is known by its position. Once
   *     the members have changed, they only say whom to ask
   */
  public record Settings(
      Path folder, String clusterId, String self, List<String> members, @Nullable Tls tls) {
    public Settings {
      members = List.copyOf(members);
      if (!members.contains(self)) {
        throw new IllegalArgumentException(
            self + " is not one of the ledger's members, " + members + "; correct either");
      }
      if (new HashSet<>(members).size() != members.size()) {
        throw new IllegalArgumentException("the ledger's members must differ, unlike " + members);
      }
    }

    RaftGroupId groupId() {
      return RaftGroupId.valueOf(
          UUID.nameUUIDFromBytes(clusterId.getBytes(StandardCharsets.UTF_8)));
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
  private final KnownMembers members;
  private final LeaderPace pace;
  private final DirectCalls direct;

  private volatile @Nullable OpenLog log;
  private volatile boolean closed;
  private volatile LedgerMembers listAtOpening = LedgerMembers.NONE;
  private volatile ToLongFunction<byte[]> databaseOf = _ -> 0;
  private @Nullable Dispatch dispatch;
  private boolean clearsRestoredMark;
  private Place saved = Place.START;
  private long cut = Place.START.index();

  /** Stores may still need the log from here, though the saved state is past it. */
  private long firstNeeded = Long.MAX_VALUE;

  public RatisConsensus(Host host, Loop loop, Network network, Settings settings) {
    this.addressing = host.addressing();
    addressing.ignoreMemberCount(true);
    this.loop = loop;
    this.network = network;
    this.settings = settings;
    direct = DirectCalls.start(host);
    member = new MemberFile(settings);
    folder = new LogFolder(settings, member);
    members = new KnownMembers(settings.self(), settings.members(), member::seat, this::logged);
    Participant participant =
        new RatisParticipant(
            loop,
            this::log,
            member,
            addressing,
            entry -> databaseOf.applyAsLong(entry),
            () -> Objects.requireNonNull(dispatch).end());
    rule = new RestartRule(loop, network, members, participant);
    var seat = new RatisSeat(this, new Gauge(host.counters(), Heartbeat.SLOW_PREDECESSOR));
    pace =
        new LeaderPace(loop, network, settings.self(), () -> members.current().addresses(), seat);
  }

  @Override
  public void start(Place from, Listener listener) {
    saved = from;
    databaseOf = listener::databaseOf;
    direct.serve(() -> log().intake());
    rule.start();
    pace.start();
    new LeaderExitWatch(
            loop,
            network,
            settings.self(),
            members::current,
            new RatisVoter(loop, this::log, members, rule::proven))
        .start();
    network.serve(
        MemberCalls.Stand.class,
        _ -> {
          Blocking.await(loop, log().candidacy()::stand);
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
            Seat seat = runLog(run, listener.members());
            delivered = closed ? delivered : recover(run, listener, seat);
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

  private LedgerMembers logged() {
    OpenLog open = log;
    return open == null ? listAtOpening : open.members();
  }

  /** Returns the seat in which it ran. */
  private Seat runLog(Dispatch run, LedgerMembers committed) {
    Place from = saved;
    listAtOpening = committed;
    if (Blocking.await(loop, () -> folder.reconcile(from, committed))) {
      rule.forget();
    }
    Seat seat = member.seat();
    Blocking.await(loop, () -> openLog(from, run))
        .ifPresent(
            open -> {
              run.attach(open);
              boolean tidied = false;
              while (!run.endsWithin(UPKEEP_MS) && open.isAlive() && !run.ranOutOfSpace()) {
                boolean mayStand = rule.proven() && members.mayLead();
                addressing.ignoreMemberCount(!mayStand || members.current().isChanged());
                if (mayStand != open.candidacy().isAllowed()) {
                  Blocking.await(loop, () -> open.candidacy().allow(mayStand));
                }
                open.redialSilentFollowers();
                if (!tidied && proven()) {
                  tidied = Blocking.await(loop, folder::deleteSetAside);
                }
                purge(open, saved, cut);
              }
            });
    run.end();
    return seat;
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
  private long recover(Dispatch run, Listener listener, Seat seat) {
    if (!seat.equals(member.seat())) {
      rule.forget();
      return run.delivered();
    }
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
      saved = listener.copyState(members.addressOf(RaftPeers.seatOf(source))).await();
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
      log =
          new OpenLog(
              settings,
              members,
              folder,
              from,
              rule::admission,
              addressing::database,
              events,
              direct);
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
    handOver(Set.of());
  }

  /** In a fiber. Its calls to the others may fail for the same reason that makes it give up. */
  void handOver(Set<String> preferred) {
    OpenLog open = log();
    long term = open.term();
    if (passOnTheLead(preferred) && open.leads(term)) {
      Blocking.await(loop, open::handOver);
    }
  }

  @Override
  public void checkMembers(List<String> wanted) {
    var _ = new MemberChange(network, members).check(wanted);
  }

  @Override
  public void changeMembers(List<String> wanted) {
    LedgerMembers from = members.current();
    new MemberChange(network, members).carryOut(wanted, to -> reconfigure(from, to));
  }

  /** In a fiber. */
  private void reconfigure(LedgerMembers from, LedgerMembers to) {
    OpenLog open = log();
    var reply = Blocking.await(loop, () -> open.appends().reconfigure(from, to));
    while (!reply.isDone() && open.isAlive()) {
      loop.sleep(UPKEEP_MS);
    }
    if (from.seats().size() == 1 && open.members().seats().size() > 1) {
      Blocking.await(loop, () -> open.skipTerms(LoneTerms.LEAP));
    }
    if (reply.state() != Future.State.SUCCESS || !reply.resultNow().isSuccess()) {
      throw new Unavailable(
          "a new member has not yet caught up, or the leader changed. It must be able to reach every member, and the members the port after its own");
    }
  }

  /**
   * Passes the lead on, if this member has it, takes no further part, and then runs {@code done}.
   * Any thread may call.
   */
  public void retire(Runnable done) {
    loop.execute(
        () ->
            loop.fork(() -> passOnTheLead(Set.of()))
                .whenDone(() -> loop.fork(this::sayFarewell).whenDone(done)));
  }

  /** In a fiber. */
  private boolean sayFarewell() {
    rule.stop();
    return true;
  }

  /** In a fiber. Returns whether this member led. */
  private boolean passOnTheLead(Set<String> preferred) {
    OpenLog open = log();
    boolean leads = open.leads(open.term());
    if (leads) {
      new LeaderHandover(loop, network, settings.self(), members.current())
          .passOn(
              preferred,
              () -> {
                Blocking.await(loop, open::handOver);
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
    // The log comes first: one that is opened after the check may have forgotten its votes.
    OpenLog open = log();
    if (!rule.proven()) {
      throw new Unavailable("this ledger member restarted, and is not proven yet");
    }
    return open.term();
  }

  @Override
  public long epochAbove() {
    return member.epochAbove();
  }

  @Override
  public boolean isRestored() {
    return member.isRestored() && !clearsRestoredMark;
  }

  @Override
  public void forgetRestore() {
    if (isRestored()) {
      clearsRestoredMark = true;
      loop.fork(
              () ->
                  Blocking.await(
                      loop,
                      () -> {
                        member.setRestored(false);
                        return true;
                      }))
          .whenDone(() -> clearsRestoredMark = false);
    }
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
