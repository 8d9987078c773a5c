package winnow.simulator.oracle;

import static winnow.simulator.oracle.Violation.Kind.WRONG_ANSWER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import winnow.model.log.Commit;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;

/**
 * The judge of the lists of commits and versions. The floor moves during a call, so a list may
 * leave out whatever it has passed by the answer, and nothing else.
 */
public final class Listings {
  private final NavigableMap<Long, Commit> commits = new TreeMap<>();
  private final Graph graph;
  private final Window window;

  Listings(Graph graph, Window window) {
    this.graph = graph;
    this.window = window;
  }

  void committed(long tid, Commit commit) {
    commits.put(tid, commit);
  }

  public void check(Answers.Asked asked, long before, int limit, Api.CommitList list) {
    require(list.tid() >= window.commitAt(asked.known()), "is out of date");
    require(list.commits().size() <= limit, "is too long");
    Map.Entry<Long, Commit> next = commits.floorEntry(highest(before, list.tid()));
    for (Api.ListedCommit shown : list.commits()) {
      require(
          next != null
              && next.getKey() == shown.tid()
              && next.getValue().writes().size() == shown.writes()
              && Arrays.equals(next.getValue().metadata(), shown.metadata()),
          "is wrong about commit " + shown.tid());
      next = commits.lowerEntry(shown.tid());
    }
    require(
        !list.commits().isEmpty() || next == null || next.getKey() <= window.time().floor(),
        "of the commits before " + before + " ends too soon");
  }

  public void check(Answers.Asked asked, long id, long before, int limit, Api.VersionList list) {
    StoreCalls.Versions found = list.found();
    require(list.tid() >= window.commitAt(asked.known()), "is out of date");
    require(found.oldestSnapshot() <= window.time().oldestSnapshot(), "shortens the window");
    Life life = graph.find(id);
    boolean created = life != null && life.at(list.tid()).isPresent();
    require(
        switch (found.state()) {
          case ABSENT -> !created;
          case RECLAIMED -> life != null && life.isReclaimed();
          case PRESENT -> created && !graph.get(id).wasReclaimedBy(asked.seenGone());
        },
        "shows " + id + " as " + found.state());
    List<StoreCalls.Version> expected = new ArrayList<>();
    long replacedAt = 0;
    if (found.state() == StoreCalls.State.PRESENT) {
      for (Life.Version version : graph.get(id).versions().reversed()) {
        if (version.tid() <= highest(before, list.tid())
            && (replacedAt == 0 || replacedAt > found.oldestSnapshot())) {
          expected.add(new StoreCalls.Version(version.tid(), replacedAt, version.body().length));
        }
        replacedAt = version.tid() <= list.tid() ? version.tid() : 0;
      }
    }
    boolean full =
        list.metadata().stream().mapToLong(bytes -> bytes.length).sum()
            >= Api.LISTED_METADATA_BYTES;
    require(
        found
            .versions()
            .equals(expected.stream().limit(full ? list.metadata().size() : limit).toList()),
        "gives " + id + " the versions " + found.versions() + ", not " + expected);
    for (int i = 0; i < found.versions().size(); i++) {
      checkMetadata(found.versions().get(i).tid(), list.metadata().get(i));
    }
  }

  private void checkMetadata(long tid, byte[] shown) {
    Commit commit = commits.get(tid);
    require(
        (commit != null && Arrays.equals(commit.metadata(), shown))
            || (shown.length == 0 && (commit == null || tid <= window.time().floor())),
        "is wrong about the metadata of " + tid);
  }

  private static long highest(long before, long newest) {
    return before == 0 || before > newest ? newest : before - 1;
  }

  private static void require(boolean right, String otherwise) {
    if (!right) {
      throw new Violation(WRONG_ANSWER, "a list " + otherwise);
    }
  }
}
