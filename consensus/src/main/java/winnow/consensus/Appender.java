package winnow.consensus;

import java.lang.reflect.Field;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.thirdparty.io.grpc.stub.CallStreamObserver;
import org.apache.ratis.util.AwaitForSignal;
import org.jspecify.annotations.Nullable;

/**
 * Sends the log to one follower on a gRPC stream, except while {@link DirectAppends} does. Each
 * override either leaves room for that, or mends something in the class that it extends.
 */
final class Appender extends GrpcLogAppender {
  /** Ratis's signal is lost if nobody is waiting, and the entry then waits for a heartbeat. */
  private static final class KeptSignal extends AwaitForSignal {
    private final Semaphore signals = new Semaphore(0);

    KeptSignal() {
      super("appender");
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
      boolean signalled = signals.tryAcquire(time, unit);
      signals.drainPermits();
      return signalled;
    }

    @Override
    public void signal() {
      signals.release();
    }
  }

  /** The last entry that went into a stream, which will answer for it or break. */
  private record Sent(CallStreamObserver<?> stream, long index) {}

  private static final Field STREAMS =
      Internals.field(GrpcLogAppender.class, "appendLogRequestObserver");
  private static final Field FOR_ENTRIES = Internals.field(STREAMS.getType(), "appendLog");
  private static final long POLL_MS = 1;

  private final KeptSignal signal = new KeptSignal();
  private final RaftMessageFilter gate;
  private final Events events;
  private final DirectAppends direct;
  private final ListEntries lists;
  private volatile @Nullable Sent sent;

  /** Whether the stream is being given entries that {@link #sent} does not show yet. */
  private volatile boolean isReading;

  private volatile boolean followerIsRemoved;

  /** Whether the next entries wait until other members have saved them. */
  private volatile boolean withholds;

  Appender(
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo follower,
      RaftMessageFilter gate,
      Events events,
      DirectCalls calls,
      Retention retention,
      Supplier<String> address) {
    super(server, leader, follower);
    this.gate = gate;
    this.events = events;
    lists = new ListEntries(server, leader, follower, retention);
    direct = new DirectAppends(this, calls, address);
    // Otherwise an appender that Ratis has restarted orders a copy that nobody needs.
    follower.setAttemptedToInstallSnapshot();
  }

  @Override
  public boolean isRunning() {
    return !followerIsRemoved && super.isRunning();
  }

  @Override
  public GrpcServicesImpl getServerRpc() {
    return ((GatedTransport) getServer().getRaftServer().getServerRpc()).grpc();
  }

  @Override
  public AwaitForSignal getEventAwaitForSignal() {
    return signal;
  }

  @Override
  public void notifyLogAppender() {
    direct.wake();
    if (!direct.holdsTheStream() || getHeartbeatWaitTimeMs() <= 0) {
      signal.signal();
    }
  }

  @Override
  public boolean hasAppendEntries() {
    return !direct.holdsTheStream() && super.hasAppendEntries();
  }

  /** Whether the follower has acknowledged all that it was sent. */
  boolean isInStep() {
    if (isReading) {
      return false;
    }
    long match = getFollower().getMatchIndex();
    Sent last = sent;
    return match >= 0
        && getFollower().getNextIndex() == match + 1
        && (last == null || last.index() <= match);
  }

  /** Ratis never sends what a follower once acknowledged, so it would not refill a lost log. */
  @Override
  protected synchronized long getNextIndexForInconsistency(
      long requestFirstIndex, long replyNextIndex) {
    sent = null;
    direct.stop();
    if (replyNextIndex > getFollower().getMatchIndex()) {
      // After a forced recovery it may be ahead of this log. Only an entry of ours shows it that.
      return Math.min(
          super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex),
          getRaftLog().getNextIndex());
    }
    // The one way to lower the match. Nothing is known to match until the next acknowledgement.
    getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    getFollower().setNextIndex(replyNextIndex);
    return replyNextIndex;
  }

  @Override
  public synchronized @Nullable TermIndex shouldNotifyToInstallSnapshot() {
    return super.shouldNotifyToInstallSnapshot();
  }

  /**
   * Ratis forgets an append after 3 s. Its next heartbeat would then find the entries missing, and
   * have them sent again over a link that is too slow already.
   */
  @Override
  public boolean hasPendingDataRequests() {
    Sent last = sent;
    return super.hasPendingDataRequests()
        || (direct.holdsTheStream() && !isInStep())
        || (last != null
            && last.index() > getFollower().getMatchIndex()
            && last.stream().equals(streamForEntries()));
  }

  @Override
  public long getWaitTimeMs() {
    CallStreamObserver<?> stream = streamForEntries();
    return stream != null && (withholds || !stream.isReady()) && hasAppendEntries()
        ? POLL_MS
        : super.getWaitTimeMs();
  }

  /** Null until a request has opened the streams, and after they break. */
  private @Nullable CallStreamObserver<?> streamForEntries() {
    try {
      Object streams = STREAMS.get(this);
      return streams == null ? null : (CallStreamObserver<?>) FOR_ENTRIES.get(streams);
    } catch (IllegalAccessException e) {
      throw new LinkageError("this version of Ratis keeps its streams elsewhere", e);
    }
  }

  /**
   * Gives entries only to a stream that can take them. Ratis would wait for it, on the thread that
   * also sends the heartbeats.
   */
  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    CallStreamObserver<?> stream = streamForEntries();
    synchronized (this) {
      if (heartbeat || stream == null || getHeartbeatWaitTimeMs() <= 0) {
        return stampedRequest(callId, true);
      }
      if (!stream.isReady() || direct.holdsTheStream()) {
        return null;
      }
      isReading = true;
    }

    // It may read the disk, and the loop that takes the monitor serves the other followers too.
    try {
      AppendEntriesRequestProto request = stampedRequest(callId, false);
      if (request != null && request.getEntriesCount() > 0) {
        noteSent(stream, request);
      }
      return request;
    } finally {
      isReading = false;
    }
  }

  private synchronized void noteSent(
      CallStreamObserver<?> stream, AppendEntriesRequestProto request) {
    sent = new Sent(stream, request.getEntriesList().getLast().getIndex());
    if (request.getSerializedSize() > DirectAppends.LONGEST_BYTES) {
      direct.stop();
    }
  }

  @Nullable AppendEntriesRequestProto stampedRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    long next = getFollower().getNextIndex();
    AppendEntriesRequestProto request;
    try {
      request = super.newAppendEntriesRequest(callId, heartbeat);
    } catch (RaftLogIOException e) {
      if (isRunning() && next >= getRaftLog().getStartIndex()) {
        events.damaged();
      }
      throw e;
    }
    if (request == null) {
      return null;
    }
    if (request.getEntriesCount() > 0) {
      followerIsRemoved |= request.getEntriesList().stream().anyMatch(lists::removesFollower);
      withholds = request.getEntriesList().stream().anyMatch(lists::mustWait);
      if (followerIsRemoved || withholds) {
        return null;
      }
    }
    var stamped = request.toBuilder().setServerRequest(gate.stamp(request.getServerRequest()));
    if (!request.hasPreviousLog()) {
      // Without a previous entry, Ratis lets the follower commit one more than it was sent.
      stamped.setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1L));
    }
    return stamped.build();
  }
}
