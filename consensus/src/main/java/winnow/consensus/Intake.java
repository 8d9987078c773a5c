package winnow.consensus;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.io.grpc.Context;
import winnow.consensus.pace.WorkQueue;
import winnow.runtime.Heap;

/**
 * Takes entries from the leader no faster than this member's disk saves them. Thread-safe.
 *
 * <p>Ratis would queue them in the heap. Here the stream's own thread waits instead, so gRPC reads
 * no more of that stream, and its flow control stops the leader. Heartbeats have another stream.
 */
record Intake(RaftMessageFilter gate, WorkQueue saves) {
  static final long MOST_UNSAVED_BYTES = Heap.ofThisJvm().scaled(32 << 20);
  private static final Duration POLL = Duration.ofMillis(1);

  /** Blocks. */
  CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request)
      throws IOException {
    if (request.getEntriesCount() == 0) {
      return gate.append(request);
    }
    while (saves.openBytes() >= MOST_UNSAVED_BYTES) {
      if (Context.current().isCancelled() || !gate.isRunning()) {
        throw new IOException("the stream ended while this member's disk was busy");
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    return save(request);
  }

  /** For a thread that must not wait. */
  CompletableFuture<AppendEntriesReplyProto> appendOrRefuse(AppendEntriesRequestProto request)
      throws IOException {
    if (saves.openBytes() >= MOST_UNSAVED_BYTES) {
      throw new IOException("this member's disk is busy");
    }
    return save(request);
  }

  private CompletableFuture<AppendEntriesReplyProto> save(AppendEntriesRequestProto request)
      throws IOException {
    CompletableFuture<AppendEntriesReplyProto> reply = gate.append(request);
    saves.begin(request.getSerializedSize());
    return reply.whenComplete((_, _) -> saves.end());
  }
}
