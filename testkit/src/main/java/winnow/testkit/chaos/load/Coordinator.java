package winnow.testkit.chaos.load;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.chaos.check.ErasureCheck;
import winnow.v1.AbortRequest;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.FinishRequest;
import winnow.v1.PrepareReply;
import winnow.v1.PrepareRequest;
import winnow.v1.StageReply;
import winnow.v1.StageRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

/**
 * Commits in two steps, whole or in parts. Some transactions stay prepared past the window of what
 * they link, some are aborted as they finish, and some are left to their lease.
 */
record Coordinator(Client client, Caller caller) {
  /** Returns whether it committed. */
  boolean commit(CommitRequest content) {
    PrepareRequest.Builder request =
        PrepareRequest.newBuilder()
            .setRequestId(content.getRequestId())
            .addAllWrites(content.getWritesList())
            .addAllEdits(content.getEditsList())
            .addAllChecks(content.getChecksList())
            .setKeepLocks(client.chance(50))
            .setLeaseMs(client.random.nextInt(1_000, 8_000));
    boolean doomed = client.chance(10);
    if (doomed) {
      request.getWritesBuilderList().forEach(Coordinator::markAsAborted);
    }
    List<Write> writes = request.build().getWritesList();
    if (client.chance(40) && !stage(request)) {
      abort(content);
      return false;
    }
    if (doomed && request.getPartsCount() > 0 && client.chance(50)) {
      return false;
    }
    Message vote = prepare(request.build());
    if (vote instanceof PrepareReply reply && reply.getConflictsCount() > 0 && !doomed) {
      reply.getConflictsList().forEach(current -> resolve(request, writes, current));
      vote = prepare(request.build());
    }
    if (!(vote instanceof PrepareReply reply) || reply.getLeaseMs() == 0) {
      abort(content);
      return false;
    }
    if (client.chance(doomed ? 50 : 10)) {
      Time.sleep(Duration.ofMillis(client.random.nextInt(3_000)));
      prepare(request.build());
    }
    if (doomed && client.chance(60)) {
      abort(content);
    }
    return !doomed && finish(content);
  }

  /** Moves the request's writes into two parts. Returns whether both are staged. */
  private boolean stage(PrepareRequest.Builder request) {
    List<Write> writes = request.build().getWritesList();
    for (List<Write> half : Lists.partition(writes, Math.max(1, (writes.size() + 1) / 2))) {
      var part =
          StageRequest.newBuilder()
              .setRequestId(request.getRequestId())
              .addAllWrites(half)
              .setLeaseMs(request.getLeaseMs());
      if (!(caller.call(WinnowGrpc.getStageMethod(), part.build()) instanceof StageReply staged)) {
        return false;
      }
      request.addParts(staged.getPart());
    }
    request.clearWrites();
    return true;
  }

  private Message prepare(PrepareRequest request) {
    return caller.call(WinnowGrpc.getPrepareMethod(), request);
  }

  private boolean finish(CommitRequest content) {
    var request = FinishRequest.newBuilder().setRequestId(content.getRequestId()).build();
    CompletableFuture<Void> rival =
        client.chance(10)
            ? Parallel.start(() -> abort(content))
            : CompletableFuture.completedFuture(null);
    Message outcome = caller.call(WinnowGrpc.getFinishMethod(), request);
    Parallel.join(rival);
    if (client.chance(10)) {
      caller.call(WinnowGrpc.getFinishMethod(), request);
    }
    return outcome instanceof CommitReply;
  }

  private void abort(CommitRequest content) {
    caller.call(
        WinnowGrpc.getAbortMethod(),
        AbortRequest.newBuilder().setRequestId(content.getRequestId()).build());
  }

  /** The last writer wins. */
  private static void resolve(
      PrepareRequest.Builder request, List<Write> writes, StoredObject current) {
    if (request.getPartsCount() > 0) {
      writes.stream().filter(write -> write.getId() == current.getId()).forEach(request::addWrites);
    }
    request.getWritesBuilderList().stream()
        .filter(write -> write.getId() == current.getId())
        .forEach(write -> write.setVersion(current.getVersion()));
    request.getChecksBuilderList().stream()
        .filter(check -> check.getId() == current.getId())
        .forEach(check -> check.setVersion(current.getVersion()));
  }

  private static void markAsAborted(Write.Builder write) {
    byte[] body = write.getData().toByteArray();
    ErasureCheck.mark(body, ErasureCheck.ABORTED);
    write.setData(ByteString.copyFrom(body));
  }
}
