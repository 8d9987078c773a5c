package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import winnow.gateway.Refusal;
import winnow.ledger.feed.ChangePage;
import winnow.model.log.Commit;
import winnow.model.log.Write;

/** The judge of the change feed. */
final class Changes {
  private final NavigableMap<Long, List<Long>> written = new TreeMap<>();

  void committed(long tid, Commit commit) {
    written.put(tid, commit.writes().stream().map(Write::id).toList());
  }

  void check(long after, int limit, ChangePage page) {
    Map<Long, List<Long>> shown = new LinkedHashMap<>();
    page.commits().forEach(commit -> shown.put(commit.tid(), Graph.list(commit.written())));
    var expected = written.subMap(after, false, Math.max(after, page.through()), true);
    if (page.commits().size() > limit
        || page.commits().size() != shown.size()
        || !List.copyOf(shown.entrySet()).equals(List.copyOf(expected.entrySet()))) {
      throw new Violation(
          WRONG_ANSWER, "the feed after " + after + " shows " + shown + ", not " + expected);
    }
  }

  /** An empty page is wrong if a commit after its TID had been acknowledged. */
  void checkEmpty(long after, long known) {
    Long next = written.higherKey(after);
    if (next != null && next <= known) {
      throw new Violation(WRONG_ANSWER, "the feed after " + after + " leaves out " + next);
    }
  }

  void checkRefusal(long after, Refusal refusal, long floor) {
    Long next = written.higherKey(after);
    if (refusal.code() != Refusal.Code.SNAPSHOT_TOO_OLD || next == null || next > floor) {
      throw new Violation(
          WRONG_ANSWER, "the feed after " + after + " is refused: " + refusal.getMessage());
    }
  }
}
