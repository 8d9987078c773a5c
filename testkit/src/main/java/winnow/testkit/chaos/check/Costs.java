package winnow.testkit.chaos.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.StatusReply;

/**
 * What each kind of fault cost the clients in time, from its start until the cluster was healthy.
 */
final class Costs {
  private static final long STALL = Entry.SECOND;
  private static final int STALLS_SHOWN = 60;

  private record Cost(long silence, long slowCommit, long recovery, long reclaimLag) {}

  private final List<Outcomes.Request> commits;
  private final long[] answers;
  private final List<Entry.Call> statuses;

  Costs(List<Outcomes.Request> committed, List<Entry.Call> statuses) {
    this.commits =
        committed.stream().sorted(Comparator.comparingLong(commit -> commit.firstKnown)).toList();
    this.answers = commits.stream().mapToLong(commit -> commit.firstKnown).toArray();
    this.statuses = statuses;
  }

  void report(List<Entry.Note> notes, Verdict verdict) {
    Map<String, List<Cost>> byFault = new TreeMap<>();
    long began = 0;
    long repaired = 0;
    for (Entry.Note note : notes) {
      switch (note.kind()) {
        case BEGAN -> verdict.figure("run: " + note.detail());
        case FAULT -> began = note.at();
        case REPAIRED -> repaired = note.at();
        case RECOVERED, NOT_RECOVERED -> {
          verdict.test(
              Promise.RECOVERS,
              note.kind() == Entry.Kind.RECOVERED,
              () ->
                  "after %s, at %s: %s"
                      .formatted(note.subject(), Verdict.time(note.at()), note.detail()));
          byFault
              .computeIfAbsent(note.subject(), _ -> new ArrayList<>())
              .add(cost(began, repaired, note.at()));
        }
        case NODE_STOPPED ->
            verdict.figure(
                "%s stopped by itself at %s: %s"
                    .formatted(note.subject(), Verdict.time(note.at()), note.detail()));
        case LOAD_ENDED ->
            verdict.figure(
                "commits: %,d in %.0f s, %,.0f a second; p99 %s"
                    .formatted(
                        answers.length,
                        note.at() / 1e6,
                        answers.length * 1e6 / note.at(),
                        Verdict.time(p99(commits))));
        case BURST -> verdict.figure(describeBurst(note, notes));
        case EXPORT_FAILED ->
            verdict.figure(
                "an export gave up at %s: %s".formatted(Verdict.time(note.at()), note.detail()));
        case LAST_LOOK, BACKUP_FAILED -> {}
      }
    }
    if (byFault.isEmpty()) {
      reportStalls(verdict);
      return;
    }
    String row = "%-26s %5s %16s %16s %16s %16s";
    verdict.figure(
        row.formatted(
            "seconds, median / worst",
            "times",
            "no commit",
            "commit p99",
            "repair to health",
            "reclaim lag"));
    byFault.forEach(
        (fault, costs) ->
            verdict.figure(
                row.formatted(
                    fault,
                    costs.size(),
                    spread(costs, Cost::silence),
                    spread(costs, Cost::slowCommit),
                    spread(costs, Cost::recovery),
                    spread(costs, Cost::reclaimLag))));
  }

  /** Shows whether a fault and a rebalance did overlap the burst, which goes in one step. */
  private String describeBurst(Entry.Note burst, List<Entry.Note> notes) {
    long objects = Long.parseLong(burst.subject());
    long before = Life.NEVER;
    int moving = 0;
    String head = "burst of %,d objects due at %s".formatted(objects, Verdict.time(burst.at()));
    for (Entry.Call call : statuses) {
      var status = (StatusReply) call.reply();
      if (call.received() > burst.at()) {
        moving = Math.max(moving, copiesToDrain(status));
        if (status.getObjectsReclaimed() - before >= objects * 9 / 10) {
          return "%s: reclaimed %s later; before that, up to %d copies to drain and the faults %s"
              .formatted(
                  head,
                  Verdict.time(call.received() - burst.at()),
                  moving,
                  notes.stream()
                      .filter(note -> note.kind() == Entry.Kind.FAULT)
                      .filter(note -> note.at() > burst.at() && note.at() < call.received())
                      .map(Entry.Note::subject)
                      .toList());
        }
      }
      before = status.getObjectsReclaimed();
    }
    return head + ": not seen to go in one step";
  }

  private static int copiesToDrain(StatusReply status) {
    return status.getNodesList().stream()
        .filter(StatusReply.Node::getDraining)
        .mapToInt(StatusReply.Node::getCopies)
        .sum();
  }

  /** For faults that someone else made, and can match by their times. */
  private void reportStalls(Verdict verdict) {
    IntStream.range(1, answers.length)
        .filter(i -> answers[i] - answers[i - 1] > STALL)
        .limit(STALLS_SHOWN)
        .forEach(
            i ->
                verdict.figure(
                    "no commit for %s from %s"
                        .formatted(
                            Verdict.time(answers[i] - answers[i - 1]),
                            Verdict.time(answers[i - 1]))));
  }

  private Cost cost(long began, long repaired, long recovered) {
    int from = Timeline.countThrough(answers, began);
    int to = Math.min(answers.length, Timeline.countThrough(answers, recovered) + 1);
    long silence =
        IntStream.range(Math.max(1, from), to)
            .mapToLong(i -> answers[i] - answers[i - 1])
            .max()
            .orElse(recovered - began);
    long lagMs =
        statuses.stream()
            .filter(call -> call.received() >= began && call.received() <= recovered)
            .mapToLong(call -> ((StatusReply) call.reply()).getReclaimLagMs())
            .max()
            .orElse(0);
    return new Cost(silence, p99(commits.subList(from, to)), recovered - repaired, lagMs * 1000);
  }

  private static long p99(List<Outcomes.Request> commits) {
    long[] waits =
        commits.stream()
            .mapToLong(commit -> commit.firstKnown - commit.firstSent)
            .sorted()
            .toArray();
    return waits.length == 0 ? 0 : waits[(int) (waits.length * 0.99)];
  }

  private static String spread(List<Cost> costs, ToLongFunction<Cost> figure) {
    long[] sorted = costs.stream().mapToLong(figure).sorted().toArray();
    return "%.1f / %.1f"
        .formatted(sorted[sorted.length / 2] / 1e6, sorted[sorted.length - 1] / 1e6);
  }
}
