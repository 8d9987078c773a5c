package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.model.message.IndexCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.StoreCalls;
import winnow.simulator.story.Story;

/** A commit lands inside a walk. Each story is told once for every moment of the walk. */
class RaceStoriesTest {
  private static final long SLOW_READ_MS = 40;

  private final Story story = new Story(1, 1, 6);
  private final long a = story.child(story.child(ROOT));
  private final long b = story.child(story.child(ROOT));
  private final long x = story.child(a);

  static LongStream moments() {
    return LongStream.range(0, 12).map(step -> step * SLOW_READ_MS);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void anObjectThatMovesDuringItsWalkSurvives(long momentMs) {
    walkFromX(momentMs);

    story.commit(draft -> draft.unlink(a, x).link(b, x));
    story.settle();

    assertThat(story.present(x)).containsExactly(x);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void anObjectThatLosesItsLastReferenceWhileBeingKeptGoesAWindowLater(long momentMs) {
    walkFromX(momentMs);

    story.unlink(a, x);
    story.world.runFor(Story.GRACE_MS - 100);
    assertThat(story.present(x)).containsExactly(x);
    story.settle();

    assertThat(story.present(x)).isEmpty();
  }

  @Test
  void referrersNameTheCommitThatTheyShowWhenTheIndexIsAheadOfTheLeader() {
    letFollowersRunAhead(story, "collector");

    story
        .world
        .wires()
        .delay(
            message ->
                message.request() instanceof IndexCalls.GetReferrers && message.reply() == null
                    ? 50
                    : 0);
    Set<Integer> counts = new TreeSet<>();
    story.client.loop().repeat(1, () -> counts.add(story.client.referrers(x, 0, 10).ids().length));

    for (int i = 0; i < 200; i++) {
      story.link(b, x);
      story.unlink(b, x);
    }

    assertThat(counts).contains(1, 2);
  }

  @Test
  void aReadWhosePartitionsAnswerOnEitherSideOfAnExecuteShowsAllOfItOrNone() {
    long[] folder = story.folder(8, 16);
    story
        .world
        .wires()
        .delay(
            message ->
                message.request() instanceof StoreCalls.ReadNewest read
                        && message.reply() == null
                        && read.partition() % 2 == 0
                    ? 200
                    : 0);
    Set<Long> presentCounts = new TreeSet<>();
    Runnable read =
        () ->
            presentCounts.add(
                story.client.insist(() -> story.client.read(folder, 0)).objects().stream()
                    .filter(object -> object.state() == StoreCalls.State.PRESENT)
                    .count());
    story.client.loop().repeat(20, () -> story.client.loop().spawn(read));

    story.unlink(ROOT, folder[0]);
    story.world.runUntil(() -> presentCounts.contains(0L));
    story.world.runFor(500);

    assertThat(presentCounts).containsExactly(0L, 9L);
  }

  /** Members apply entries late, and the named nodes get the log only from followers. */
  private static void letFollowersRunAhead(Story story, String nodes) {
    story.fleet.quorum().setDelays(0, 100);
    String leader = story.fleet.quorum().leader().orElseThrow();
    story
        .world
        .wires()
        .drop(
            message ->
                message.to().equals(leader)
                    && message.from().startsWith(nodes)
                    && !(message.request() instanceof LedgerCalls.Heartbeats));
  }

  private void walkFromX(long forMs) {
    story.link(b, x);
    long queued = story.unlink(b, x);
    story
        .world
        .wires()
        .delay(
            message ->
                message.from().startsWith("collector") && message.to().startsWith("collector")
                    ? SLOW_READ_MS
                    : 0);
    story.runUntilFloorPasses(queued);
    story.world.runFor(forMs);
  }
}
