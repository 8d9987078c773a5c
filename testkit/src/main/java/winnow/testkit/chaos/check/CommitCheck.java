package winnow.testkit.chaos.check;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.Check;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.Failure;
import winnow.v1.Write;

/** Checks that what had to be refused was, and that nothing else was. */
final class CommitCheck {
  private static final long LARGE = 30 << 20;

  private final Set<Long> large = new HashSet<>();
  private final History history;
  private final Outcomes outcomes;
  private final ReadCheck reads;
  private final TwoStepCheck twoSteps;
  private final Verdict verdict;
  private final Map<Failure.Error, Long> refusals = new EnumMap<>(Failure.Error.class);

  CommitCheck(
      History history, Outcomes outcomes, ReadCheck reads, TwoStepCheck twoSteps, Verdict verdict) {
    this.twoSteps = twoSteps;
    this.history = history;
    this.outcomes = outcomes;
    this.reads = reads;
    this.verdict = verdict;
  }

  void accepted(Entry.Call call, CommitRequest request, CommitReply reply) {
    twoSteps.ended(request.getRequestId(), true, call.received());
    if (bytes(request) >= LARGE) {
      large.add(reply.getTid());
    }
    // A repeat rightly succeeds long after its objects have gone, so go by when it took effect.
    namesTheDead(request, history.timeline.earliestAfter(reply.getTid() - 1))
        .ifPresent(
            id ->
                verdict.test(
                    Promise.DEAD_REFUSED,
                    false,
                    () ->
                        "commit %d, answered at %s, names object %d, which was already reclaimed"
                            .formatted(reply.getTid(), Verdict.time(call.received()), id)));
  }

  void refused(Entry.Call call, CommitRequest request, Failure failure) {
    refusals.merge(failure.getError(), 1L, Long::sum);
    if (failure.getError() == Failure.Error.EXPIRED) {
      twoSteps.ended(request.getRequestId(), false, call.received());
      return;
    }
    if (namesTheDead(request, call.sent()).isPresent()) {
      verdict.test(Promise.DEAD_REFUSED, true, String::new);
    }
    List<Long> blamed = failure.getIdsList();
    boolean justified =
        switch (failure.getError()) {
          case CONFLICT ->
              isStale(request, history.timeline.newestPossibleAt(call.received()))
                  || twoSteps.mayHaveWaited(
                      request, outcomes.firstSent(request.getRequestId()), call.received());
          case DANGLING_REFERENCE ->
              !blamed.isEmpty() && referenced(request).toList().containsAll(blamed);
          case RECLAIMED -> !blamed.isEmpty() && versioned(request).toList().containsAll(blamed);
          case INVALID -> outcomes.hadSeveralContents(request.getRequestId());
          default -> false;
        };
    verdict.test(
        Promise.REFUSALS_JUSTIFIED,
        justified,
        () ->
            "at %s request %s got {%s}"
                .formatted(Verdict.time(call.received()), request.getRequestId(), failure));
    if (failure.getError() == Failure.Error.DANGLING_REFERENCE
        || failure.getError() == Failure.Error.RECLAIMED) {
      blamed.stream()
          .map(history::life)
          .filter(Objects::nonNull)
          .forEach(life -> reads.seenReclaimed(life, call.received()));
    }
  }

  void finish() {
    verdict.figure("refusals: " + refusals);
    verdict.figure("commits of 30 MiB or more: " + large.size());
  }

  private Optional<Long> namesTheDead(CommitRequest request, long time) {
    return Stream.concat(versioned(request), referenced(request))
        .filter(
            id -> {
              Life life = history.life(id);
              return life != null && life.firstSeenReclaimed < time;
            })
        .findAny();
  }

  private boolean isStale(CommitRequest request, long tid) {
    return request.getWritesList().stream()
            .anyMatch(write -> versionAt(write.getId(), tid) != write.getVersion())
        || request.getChecksList().stream()
            .anyMatch(check -> versionAt(check.getId(), tid) != check.getVersion());
  }

  private long versionAt(long id, long tid) {
    Life.Version version = history.version(id, tid);
    return version == null ? 0 : version.tid();
  }

  private static long bytes(CommitRequest request) {
    return request.getWritesList().stream()
        .mapToLong(
            write -> Digest.bodyLength(Digest.value(write.getData())) + 8L * write.getRefsCount())
        .sum();
  }

  private static Stream<Long> referenced(CommitRequest request) {
    return Stream.concat(
        request.getWritesList().stream().flatMap(write -> write.getRefsList().stream()),
        request.getEditsList().stream().flatMap(edit -> edit.getAddList().stream()));
  }

  static Stream<Long> written(CommitRequest request) {
    return Stream.concat(
        request.getWritesList().stream().map(Write::getId),
        request.getEditsList().stream().map(Edit::getId));
  }

  static Stream<Long> versioned(CommitRequest request) {
    return Stream.concat(written(request), request.getChecksList().stream().map(Check::getId));
  }
}
