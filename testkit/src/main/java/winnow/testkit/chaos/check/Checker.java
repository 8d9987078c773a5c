package winnow.testkit.chaos.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.AuditReply;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainRequest;
import winnow.v1.Failure;
import winnow.v1.FetchRequest;
import winnow.v1.IdsReply;
import winnow.v1.PrepareReply;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.ReferrersReply;
import winnow.v1.ReferrersRequest;
import winnow.v1.StatusReply;
import winnow.v1.StoredObject;

/**
 * Checks a record against each {@link Promise}. It knows the public interface, and nothing of the
 * workload or the database. One pass finds what committed; a second compares every answer with
 * that.
 */
public final class Checker {
  /**
   * A record that can be gone through more than once. It begins with a status and a read of the
   * root.
   */
  public interface Source {
    void replay(Consumer<Entry> each);
  }

  /** The client's default. */
  private static final int JAVA_TIMEOUT_SECONDS = 60;

  private final Verdict verdict = new Verdict();
  private final Outcomes outcomes = new Outcomes(verdict);
  private final List<Entry.Note> notes = new ArrayList<>();
  private final List<Entry.Call> statuses = new ArrayList<>();
  private final List<Entry.Call> controlCalls = new ArrayList<>();
  private final NavigableMap<Long, IdsReply> blocks = new TreeMap<>();
  private @Nullable StoredObject firstRoot;
  private long answeredInJson;

  private Checker() {}

  public static Verdict check(Source record) {
    var checker = new Checker();
    Source joined = new JoinedParts(record);
    Source commits = TwoStepCheck.asCommits(joined);
    commits.replay(checker::gather);
    checker.compare(commits, new TwoStepCheck(joined, checker.verdict));
    return checker.verdict;
  }

  private void gather(Entry entry) {
    switch (entry) {
      case Entry.Note note -> notes.add(note);
      case Entry.Export _, Entry.Restored _ -> {}
      case Entry.Call call when call.request() instanceof CommitRequest request ->
          outcomes.attempt(call, request);
      case Entry.Call call when Controls.isControl(call) -> controlCalls.add(call);
      case Entry.Call call -> {
        switch (call.reply()) {
          case StatusReply _ -> statuses.add(call);
          case IdsReply block -> allocated(block);
          case ReadReply read when firstRoot == null -> firstRoot = read.getObjects(0);
          default -> {}
        }
      }
    }
  }

  private void allocated(IdsReply block) {
    var below = blocks.lowerEntry(block.getFirst() + block.getCount());
    verdict.test(
        Promise.IDS_UNIQUE,
        below == null || below.getKey() + below.getValue().getCount() <= block.getFirst(),
        () -> "{%s} overlaps {%s}".formatted(block, below));
    blocks.put(block.getFirst(), block);
  }

  private void compare(Source record, TwoStepCheck twoSteps) {
    if (firstRoot == null || statuses.isEmpty()) {
      throw new IllegalArgumentException(
          "the record ends before its first status and read, so there is nothing to check.");
    }
    long window = ((StatusReply) statuses.getFirst().reply()).getGraceMs() * 1000;
    long lastLook =
        notes.stream()
            .filter(note -> note.kind() == Entry.Kind.LAST_LOOK)
            .mapToLong(Entry.Note::at)
            .min()
            .orElse(Life.NEVER);
    List<Outcomes.Request> committed = outcomes.committed(record);
    var committing = new BitSet();
    committed.forEach(commit -> committing.set(Lateness.second(commit.firstKnown)));
    var history = new History(firstRoot, committed, window, verdict);
    var lateness = new Lateness(committing, statuses, history, verdict);
    var controls = new Controls(controlCalls, window, verdict);
    var reads = new ReadCheck(history, lateness, controls, verdict);
    var commits = new CommitCheck(history, outcomes, reads, twoSteps, verdict);
    var claims = new StatusCheck(history, controls, verdict);
    var explanations = new ExplainCheck(history, reads, verdict);
    var totals = new PreviewTotalsCheck(history, claims, verdict);
    var feed = new FeedCheck(committed, history, verdict);
    var states = new ExportCheck(history, reads, verdict);
    record.replay(
        entry -> {
          if (entry instanceof Entry.Export export) {
            states.export(export);
          } else if (entry instanceof Entry.Restored restored) {
            states.restored(restored);
          } else if (entry instanceof Entry.Note note && note.kind() == Entry.Kind.BACKUP_FAILED) {
            verdict.test(Promise.BACKUP_RESTORES, false, note::detail);
          } else if (entry instanceof Entry.Call call) {
            if (call.gateway() >= Entry.Call.FIRST_JSON && !Outcomes.leavesOpen(call.reply())) {
              answeredInJson++;
            }
            if (call.gateway() == Entry.Call.JAVA_CLIENT) {
              javaCall(call, committing);
            }
            switch (call.reply()) {
              case ReadReply reply when call.request() instanceof FetchRequest fetch ->
                  new FetchCheck(reads, verdict).fetched(call, fetch, reply);
              case ReadReply reply ->
                  reads.read(call, (ReadRequest) call.request(), reply, call.sent() >= lastLook);
              case CommitReply reply ->
                  commits.accepted(call, (CommitRequest) call.request(), reply);
              case PrepareReply reply -> twoSteps.conflicts(call, reply, history);
              case ReferrersReply reply ->
                  reads.referrers(call, (ReferrersRequest) call.request(), reply);
              case StatusReply reply -> claims.status(call, reply, call.sent() >= lastLook);
              case AuditReply reply -> claims.audit(call, reply);
              case ExplainReply reply ->
                  explanations.explain(call, (ExplainRequest) call.request(), reply);
              case PreviewReply reply -> {
                explanations.preview(call, reply);
                totals.preview(call, (PreviewRequest) call.request(), reply);
              }
              case ChangesReply reply -> feed.changes(call, (ChangesRequest) call.request(), reply);
              case Failure failure when !Outcomes.leavesOpen(failure) ->
                  refused(call, failure, reads, commits, feed);
              default -> {}
            }
          }
        });
    verdict.figure("calls answered in JSON: %,d".formatted(answeredInJson));
    explanations.finish();
    commits.finish();
    reads.finish();
    claims.finish();
    lateness.finish();
    new Costs(committed, statuses).report(notes, verdict);
  }

  /** The client may give up only in an outage: nobody committed in half of the call's seconds. */
  private void javaCall(Entry.Call call, BitSet committing) {
    int from = Lateness.second(call.sent());
    int to = Lateness.second(call.received());
    verdict.test(
        Promise.CLIENT_CARRIES_ON,
        !Outcomes.leavesOpen(call.reply())
            || (to - from >= JAVA_TIMEOUT_SECONDS
                && 2 * committing.get(from, to).cardinality() < to - from),
        () ->
            "a call from %s to %s got {%s}"
                .formatted(Verdict.time(call.sent()), Verdict.time(call.received()), call.reply()));
  }

  private void refused(
      Entry.Call call, Failure failure, ReadCheck reads, CommitCheck commits, FeedCheck feed) {
    switch (call.request()) {
      case CommitRequest request -> commits.refused(call, request, failure);
      case ReadRequest request -> reads.refusedRead(call, request, failure);
      case FetchRequest request ->
          reads.refusedRead(call, FetchCheck.asRead(request).build(), failure);
      case ChangesRequest request -> feed.refused(call, request, failure);
      default ->
          verdict.test(
              Promise.REFUSALS_JUSTIFIED,
              false,
              () ->
                  "at %s {%s} got {%s}"
                      .formatted(Verdict.time(call.received()), call.request(), failure));
    }
  }
}
