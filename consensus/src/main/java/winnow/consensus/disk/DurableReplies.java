package winnow.consensus.disk;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Holds a follower's acknowledgement back until what it covers is fsynced. Ratis answers at once
 * for entries that it already has in memory, as it does when a leader sends them again.
 */
public final class DurableReplies {
  private CompletableFuture<?> earlier = CompletableFuture.completedFuture(null);

  /** Call with the reply to each append that has entries, in the order of the appends. */
  public synchronized CompletableFuture<AppendEntriesReplyProto> hold(
      CompletableFuture<AppendEntriesReplyProto> reply, RaftLog log) {
    // An earlier append may be truncating the log, and until it has, the flush index is too high.
    CompletableFuture<AppendEntriesReplyProto> inTurn =
        earlier.handle((_, _) -> true).thenCompose(_ -> reply);
    earlier = inTurn;
    return inTurn.thenCompose(answer -> onceFlushed(answer, log));
  }

  /** Only entries that this member appended as leader have no earlier reply to wait for. */
  private static CompletableFuture<AppendEntriesReplyProto> onceFlushed(
      AppendEntriesReplyProto answer, RaftLog log) {
    if (answer.getMatchIndex() <= log.getFlushIndex()) {
      return CompletableFuture.completedFuture(answer);
    }
    if (!log.isOpened() || answer.getMatchIndex() >= log.getNextIndex()) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("the entries left the log before they were fsynced"));
    }
    return CompletableFuture.completedFuture(answer)
        .thenComposeAsync(
            same -> onceFlushed(same, log),
            CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS));
  }
}
