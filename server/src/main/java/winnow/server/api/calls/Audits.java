package winnow.server.api.calls;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import winnow.gateway.Database;
import winnow.model.Standby;
import winnow.model.message.AuditCalls;
import winnow.model.message.Status;
import winnow.server.api.Lanes;
import winnow.server.api.Rejection;
import winnow.v1.AuditReply;
import winnow.v1.AuditRequest;
import winnow.v1.Failure;

/** Translates the call {@code Audit}, which starts an audit or joins one, for the database. */
record Audits(Lanes lanes) {
  private static final int MAX_WAIT_MS = 60_000;
  private static final int MAX_ID_CHARS = 1_000;

  CompletableFuture<AuditReply> answer(AuditRequest request) {
    String name = request.getRequestId();
    long waitMs = Integer.toUnsignedLong(request.getWaitMs());
    if (waitMs > MAX_WAIT_MS || name.length() > MAX_ID_CHARS) {
      throw Rejection.tooLarge(
          "an audit's waitMs may be at most %d, and its requestId %d characters"
              .formatted(MAX_WAIT_MS, MAX_ID_CHARS));
    }
    if (waitMs > 0 && name.isEmpty()) {
      throw Rejection.invalid("waitMs needs a requestId, by which the next call finds the audit");
    }
    long id =
        name.isEmpty()
            ? ThreadLocalRandom.current().nextLong()
            : Hashing.sha256().hashString(name, StandardCharsets.UTF_8).asLong();
    return lanes.run(
        database -> {
          if (!database.status().standby().equals(Status.Standby.NONE)) {
            throw Rejection.invalid(Standby.HAS_NO_INDEX);
          }
          return reply(database, database.audit(id, waitMs == 0 ? Long.MAX_VALUE : waitMs));
        });
  }

  private static AuditReply reply(Database database, AuditCalls.Progress progress) {
    return switch (progress) {
      case AuditCalls.Failed failed ->
          throw new Rejection(
              Failure.Error.UNAVAILABLE, "the audit did not finish: " + failed.reason());
      case AuditCalls.Running running ->
          AuditReply.newBuilder()
              .setProgress(
                  AuditReply.Progress.newBuilder()
                      .setStage(running.stage())
                      .setElapsedMs(running.elapsedMs())
                      .setCompared(running.compared())
                      .setMarked(running.marked()))
              .build();
      case AuditCalls.Findings findings ->
          AuditReply.newBuilder()
              .setTid(findings.tid())
              .setReachable(findings.reachable())
              .setObjects(findings.objects())
              .setMissedOrphans(findings.missedOrphans())
              .setDanglingReferences(findings.danglingReferences())
              .setIndexMismatches(findings.indexMismatches())
              .setReplicaMismatches(findings.replicaMismatches())
              .setLostBodies(database.status().lostBodies())
              .addAllExamples(findings.examples())
              .build();
    };
  }
}
