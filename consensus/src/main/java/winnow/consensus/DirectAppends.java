package winnow.consensus;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Sends short entries to a follower that is in step as {@link DirectCalls}, from the thread that
 * appended them. That wakes half as many threads as the {@link Appender}'s gRPC stream does.
 *
 * <p>The stream keeps all that needs flow control or repair: long entries, a follower that is
 * behind, and whatever follows an answer other than success. Only one of the two has entries in
 * flight at a time, so they arrive in order. See journal/direct-appends.md.
 *
 * <p>It runs on the calls' loop, and its state is guarded by the appender's monitor.
 */
final class DirectAppends {
  private enum State {
    /** The stream sends. After a pause comes PROBING. */
    OFF,
    /** The stream sends, while a call tries the way. Then ENTERING, or OFF. */
    PROBING,
    /** Nobody sends, until the stream's entries are acknowledged. Then ON, or soon OFF. */
    ENTERING,
    /** Entries go as calls. Then LEAVING, or on any failure OFF. */
    ON,
    /** Nobody sends, until the calls are answered. Then OFF. */
    LEAVING
  }

  /** A longer request belongs on the stream. It would hold up the members' other calls. */
  static final int LONGEST_BYTES = 200 << 10;

  /** The request's envelope counts too. */
  private static final int ORDERED_BYTES = Network.ORDERED_BYTES - 1_024;

  private static final int MOST_IN_FLIGHT = 16;
  private static final long PAUSE_MS = 1_000;
  private static final long ENTERING_MS = 20;

  /** Then the stream has a turn, so that no firewall takes its connection for dead. */
  private static final long LONGEST_TURN_MS = 60_000;

  /**
   * A follower hears only this often how far the log has committed. Applying wakes two of its
   * threads, and nobody waits for it.
   */
  private static final long NEWS_OF_COMMITS_MS = 25;

  private final Appender appender;
  private final FollowerInfo follower;
  private final DirectCalls calls;
  private final Loop loop;
  private final Supplier<String> lookUp;
  private final AtomicBoolean stepIsDue = new AtomicBoolean();
  private volatile State state = State.OFF;
  private volatile long pausedUntilMs;

  /** Answers to the calls of an earlier turn are ignored. */
  private long turn;

  private String address = "";
  private long turnEndsAtMs;
  private long toldCommit = RaftLog.INVALID_LOG_INDEX;
  private long tellAtMs;
  private int inFlight;
  private boolean awaitsUnordered;

  DirectAppends(Appender appender, DirectCalls calls, Supplier<String> lookUp) {
    this.appender = appender;
    this.calls = calls;
    this.lookUp = lookUp;
    follower = appender.getFollower();
    loop = calls.loop();
  }

  /** Whether the stream must send no entries now. Any thread may call. */
  boolean holdsTheStream() {
    State now = state;
    return now != State.OFF && now != State.PROBING;
  }

  /** The log has grown, or the follower has answered. Any thread may call, under any lock. */
  void wake() {
    boolean hasWork = holdsTheStream() || (state == State.OFF && loop.millis() >= pausedUntilMs);
    if (hasWork && stepIsDue.compareAndSet(false, true)) {
      loop.execute(this::step);
    }
  }

  /** Under the monitor: leaves the follower to the stream at once, and for a while. */
  void stop() {
    state = State.OFF;
    pausedUntilMs = loop.millis() + PAUSE_MS;
    turn++;
    inFlight = 0;
    awaitsUnordered = false;
    appender.getEventAwaitForSignal().signal();
  }

  private void step() {
    stepIsDue.set(false);
    guarded(
        () -> {
          if (state == State.OFF && loop.millis() >= pausedUntilMs) {
            state = State.PROBING;
            address = lookUp.get();
            onAnswer(calls.probe(address), _ -> beginEntering());
          }
          if (state == State.ENTERING && appender.isInStep()) {
            state = State.ON;
            turnEndsAtMs = loop.millis() + LONGEST_TURN_MS;
          }
          sendWhatIsNew();
          if (state == State.LEAVING && inFlight == 0) {
            stop();
          }
        });
  }

  private void beginEntering() {
    state = State.ENTERING;
    long began = turn;
    loop.after(
        ENTERING_MS,
        () ->
            guarded(
                () -> {
                  if (turn == began && state == State.ENTERING) {
                    stop();
                  }
                }));
  }

  private void sendWhatIsNew() throws RaftLogIOException {
    while (state == State.ON
        && inFlight < MOST_IN_FLIGHT
        && !awaitsUnordered
        && follower.getNextIndex() < appender.getRaftLog().getNextIndex()) {
      AppendEntriesRequestProto request = appender.stampedRequest(0, false);
      // A member that is deposed may have read its successor's entries.
      if (request == null
          || request.getSerializedSize() > LONGEST_BYTES
          || loop.millis() >= turnEndsAtMs
          || !appender.isRunning()) {
        state = State.LEAVING;
      } else if (request.getEntriesCount() == 0) {
        // A heartbeat is due. The stream sends it, and its answer wakes this again.
        appender.getEventAwaitForSignal().signal();
        return;
      } else {
        inFlight++;
        awaitsUnordered = request.getSerializedSize() > ORDERED_BYTES;
        follower.updateNextIndex(request.getEntriesList().getLast().getIndex() + 1);
        follower.updateLastRpcSendTime(false);
        onAnswer(
            calls.send(address, withOlderCommit(request)), answer -> acknowledged(answer.parse()));
      }
    }
  }

  private AppendEntriesRequestProto withOlderCommit(AppendEntriesRequestProto request) {
    if (loop.millis() >= tellAtMs) {
      toldCommit = request.getLeaderCommit();
      tellAtMs = loop.millis() + NEWS_OF_COMMITS_MS;
    }
    return request.toBuilder()
        .setLeaderCommit(Math.min(toldCommit, request.getLeaderCommit()))
        .build();
  }

  private void acknowledged(AppendEntriesReplyProto reply) {
    if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
      throw new Unavailable("the follower answered " + reply.getResult());
    }

    inFlight--;
    awaitsUnordered &= inFlight > 0;
    follower.updateLastRpcResponseTime();
    appender.getLeaderState().onFollowerCommitIndex(follower, reply.getFollowerCommit());
    if (follower.updateMatchIndex(reply.getMatchIndex())) {
      appender.getLeaderState().onFollowerSuccessAppendEntries(follower);
    }
  }

  private <T> void onAnswer(Promise<T> answer, Consumer<T> action) {
    long asked = turn;
    answer.whenDone(
        () ->
            guarded(
                () -> {
                  if (turn == asked) {
                    action.accept(answer.await());
                    wake();
                  }
                }));
  }

  private interface Step {
    void run() throws RaftLogIOException;
  }

  /** After any failure the stream sends the same entries, meets the same trouble, and mends it. */
  private void guarded(Step step) {
    synchronized (appender) {
      try {
        step.run();
      } catch (RaftLogIOException | RuntimeException e) {
        if (inFlight > 0) {
          follower.setNextIndex(follower.getMatchIndex() + 1);
        }
        stop();
      }
    }
  }
}
