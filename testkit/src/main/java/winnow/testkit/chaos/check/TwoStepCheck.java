package winnow.testkit.chaos.check;

import com.google.protobuf.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.AbortReply;
import winnow.v1.AbortRequest;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.FinishRequest;
import winnow.v1.PrepareReply;
import winnow.v1.PrepareRequest;
import winnow.v1.StageRequest;
import winnow.v1.StoredObject;

/**
 * Checks commits in two steps. A finish is shown to the other checks as a commit of what was
 * prepared, and an abort as its refusal. So they also find any trace that an aborted one leaves.
 */
final class TwoStepCheck {
  private static final long LOCK_WAIT = 4 * Entry.SECOND;
  private static final Failure EXPIRED =
      Failure.newBuilder().setError(Failure.Error.EXPIRED).build();
  private static final Failure CONFLICT =
      Failure.newBuilder().setError(Failure.Error.CONFLICT).build();

  private final Verdict verdict;
  private final Map<String, Long> firstPrepared = new HashMap<>();
  private final Map<String, Long> leasedUntil = new HashMap<>();

  /** A prepare whose answer was lost has a lease too, which cannot end sooner than this. */
  private final Map<String, Long> askedUntil = new HashMap<>();

  private final Map<String, Long> firstAborted = new HashMap<>();
  private final Set<Long> everLocked = new HashSet<>();

  TwoStepCheck(Checker.Source record, Verdict verdict) {
    this.verdict = verdict;
    record.replay(
        entry -> {
          if (entry instanceof Entry.Call call) {
            gather(call);
          }
        });
  }

  /** The same record, with commits in place of the two steps. Replies with conflicts also stay. */
  static Checker.Source asCommits(Checker.Source record) {
    return each -> {
      Map<String, CommitRequest> prepared = new HashMap<>();
      record.replay(
          entry -> {
            if (entry instanceof Entry.Call call) {
              translate(call, prepared, each);
            } else {
              each.accept(entry);
            }
          });
    };
  }

  /** Whether a request that was first sent at this time can have waited too long for a lock. */
  boolean mayHaveWaited(CommitRequest request, long firstSent, long received) {
    long since = Math.min(firstSent, firstPrepared.getOrDefault(request.getRequestId(), firstSent));
    return received - since >= LOCK_WAIT
        && CommitCheck.versioned(request).anyMatch(everLocked::contains);
  }

  /** For an answer that says whether the request id has committed, or never will. */
  void ended(String requestId, boolean committed, long received) {
    Long until = leasedUntil.get(requestId);
    if (until != null || !committed) {
      verdict.test(
          Promise.FINISH_SUCCEEDS,
          committed
              || firstAborted.getOrDefault(requestId, Long.MAX_VALUE) <= received
              || (until != null ? until : askedUntil.getOrDefault(requestId, Long.MAX_VALUE))
                  <= received,
          () ->
              "at %s request %s had expired, with no abort and inside its lease"
                  .formatted(Verdict.time(received), requestId));
    }
  }

  void conflicts(Entry.Call call, PrepareReply reply, History history) {
    for (StoredObject object : reply.getConflictsList()) {
      if (object.hasVersion()) {
        Life.Version version = history.version(object.getId(), object.getVersion());
        verdict.test(
            Promise.READS_EXACT,
            version != null
                && version.tid() == object.getVersion()
                && version.digest() == Digest.value(object.getData()),
            () ->
                "at %s a conflict showed {%s}, which no commit wrote"
                    .formatted(Verdict.time(call.received()), object));
      }
    }
  }

  private void gather(Entry.Call call) {
    if (call.request() instanceof AbortRequest abort) {
      firstAborted.merge(abort.getRequestId(), call.sent(), Math::min);
    } else if (call.request() instanceof StageRequest part && part.getLeaseMs() > 0) {
      askedUntil.merge(
          part.getRequestId(), call.sent() + (part.getLeaseMs() - 1) * 1_000L, Math::min);
    } else if (call.request() instanceof PrepareRequest prepare) {
      firstPrepared.merge(prepare.getRequestId(), call.sent(), Math::min);
      CommitCheck.versioned(contentOf(prepare)).forEach(everLocked::add);
      if (prepare.getLeaseMs() > 0) {
        askedUntil.merge(
            prepare.getRequestId(), call.sent() + (prepare.getLeaseMs() - 1) * 1_000L, Math::min);
      }
      if (call.reply() instanceof PrepareReply reply && reply.getLeaseMs() > 0) {
        leasedUntil.merge(
            prepare.getRequestId(), call.sent() + (reply.getLeaseMs() - 1) * 1_000L, Math::max);
      }
    }
  }

  private static void translate(
      Entry.Call call, Map<String, CommitRequest> prepared, Consumer<Entry> each) {
    switch (call.request()) {
      case PrepareRequest prepare -> {
        CommitRequest content = contentOf(prepare);
        switch (call.reply()) {
          case PrepareReply reply when reply.getLeaseMs() > 0 ->
              prepared.put(prepare.getRequestId(), content);
          case PrepareReply reply when reply.getTid() > 0 ->
              each.accept(as(call, content, outcome(reply.getTid())));
          case PrepareReply _ -> {
            each.accept(as(call, content, CONFLICT));
            each.accept(call);
          }
          default ->
              each.accept(
                  Outcomes.leavesOpen(call.reply()) ? call : as(call, content, call.reply()));
        }
      }
      case StageRequest part
          when call.reply() instanceof Failure failure
              && failure.getError() == Failure.Error.EXPIRED ->
          each.accept(as(call, contentOf(part.getRequestId(), prepared), failure));
      case FinishRequest finish ->
          each.accept(as(call, contentOf(finish.getRequestId(), prepared), call.reply()));
      case AbortRequest abort
          when call.reply() instanceof AbortReply reply
              && (reply.getTid() > 0 || prepared.containsKey(abort.getRequestId())) ->
          each.accept(as(call, contentOf(abort.getRequestId(), prepared), outcome(reply.getTid())));
      default -> each.accept(call);
    }
  }

  private static Message outcome(long tid) {
    return tid == 0 ? EXPIRED : CommitReply.newBuilder().setTid(tid).build();
  }

  private static Entry.Call as(Entry.Call call, CommitRequest request, Message reply) {
    return new Entry.Call(call.gateway(), call.sent(), call.received(), request, reply);
  }

  private static CommitRequest contentOf(String requestId, Map<String, CommitRequest> prepared) {
    return prepared.getOrDefault(
        requestId, CommitRequest.newBuilder().setRequestId(requestId).build());
  }

  private static CommitRequest contentOf(PrepareRequest prepare) {
    return CommitRequest.newBuilder()
        .setRequestId(prepare.getRequestId())
        .addAllWrites(prepare.getWritesList())
        .addAllEdits(prepare.getEditsList())
        .addAllChecks(prepare.getChecksList())
        .build();
  }
}
