package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import winnow.audit.AuditTuning;
import winnow.model.Role;
import winnow.model.log.JudgeRecord.Verdict;
import winnow.model.log.LedgerRecord;
import winnow.model.message.DetachCalls;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.LedgerCalls;
import winnow.model.message.MarkCalls;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.replica.Cluster;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** Rebuilds with more due detaches than one verdict holds. */
class OverflowStoriesTest extends SweepLimitStories {
  private static final int COMMITS_A_VERDICT = 3;
  private static final int OBJECTS_A_COMMIT = 5;

  /** By its top, what each commit did. */
  private final Map<Long, Detachment> detaches = new TreeMap<>();

  private final List<Verdict> overflow = new ArrayList<>();

  OverflowStoriesTest() {
    super(new Story());
    AuditTuning usual = AuditTuning.STANDARD;
    story.world.tune(
        new AuditTuning(
            usual.requestIds(),
            usual.suspectIds(),
            usual.callTimeoutMs(),
            usual.chainHops(),
            usual.sampleEvery(),
            COMMITS_A_VERDICT,
            usual.markBytes()));
    story.restart(story.fleet.nodes(Role.COLLECTOR));
    story.order(new Order.Pause("checking"));
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof Verdict verdict && verdict.marksOverflow()) {
            overflow.add(verdict);
          }
        });
  }

  @Test
  void everyDetachKeepsItsCommitThroughTwoRebuildsAndThenGoes() {

    detachSmall(2 * COMMITS_A_VERDICT + 1);

    for (int rebuilds = 1; rebuilds <= 2; rebuilds++) {
      rebuild();

      assertBlamed();
      assertThat(overflow).hasSize(2 * rebuilds);
    }
    story.order(new Order.Resume());
    story.settle();
    assertThat(story.status().objectsReclaimed())
        .isEqualTo((long) detaches.size() * OBJECTS_A_COMMIT);
  }

  @Test
  void soDoesTheOldestOfManyLargeOnes() {

    detach(3, DetachCalls.LEAST_LISTED);

    rebuild();

    assertBlamed();
    assertThat(overflow).hasSize(2);
  }

  @Test
  void anOlderQuestionStillWaitsAndALowerLimitAsksAboutTheOverflow() {

    story.order(new Order.SetSweepLimit(300));
    long[] asked = story.folder(400, 1);
    long[] within = story.folder(200, 1);
    long question = story.unlink(ROOT, asked[0]);
    long lesser = story.unlink(ROOT, within[0]);
    detachSmall(COMMITS_A_VERDICT);
    rebuild();
    assertThat(overflow).hasSize(1);

    story.order(new Order.SetSweepLimit(150));
    story.order(new Order.Resume());
    story.world.runFor(4 * LONG_ENOUGH_MS);

    assertThat(story.status().objectsReclaimed()).isEqualTo(COMMITS_A_VERDICT * OBJECTS_A_COMMIT);
    assertThat(waiting()).extracting(Status.Sweep::id).containsExactlyInAnyOrder(question, lesser);
    story.order(new Order.Approve(lesser));
    story.world.runFor(LONG_ENOUGH_MS);
    assertThat(story.present(within)).isEmpty();
    assertThat(story.present(asked)).hasSize(asked.length);
  }

  @Test
  void aBuildGoesOnWhereItWasIfAnswersAreLost() {

    detachSmall(2 * COMMITS_A_VERDICT + 1);
    List<Long> attempts = story.watchBuildAttempts();
    Map<Long, Long> lostFromMs = new TreeMap<>();
    story
        .world
        .wires()
        .drop(
            message ->
                message.reply() != null
                    && message.request() instanceof LedgerCalls.Submit(Verdict verdict, _)
                    && verdict.marksOverflow()
                    && story.world.millis()
                        < lostFromMs.computeIfAbsent(verdict.after(), _ -> story.world.millis())
                            + Cluster.DEFAULT_TIMEOUT_MS * 3 / 2);

    rebuild();

    assertThat(attempts).as("builds").hasSize(1);
    assertThat(overflow.stream().map(it -> it.result().name()).distinct()).hasSize(2);
    assertBlamed();
  }

  @Test
  void aBuildWhoseOwnerIsLostAmidTheOverflowBeginsAgain() {

    detachSmall(2 * COMMITS_A_VERDICT + 1);
    List<Long> attempts = story.watchBuildAttempts();
    String[] owner = {""};
    story
        .world
        .wires()
        .drop(
            message -> {
              if (owner[0].isEmpty() && !overflow.isEmpty() && marksOverflow(message)) {
                owner[0] = message.reply() == null ? message.from() : "";
              }
              return message.from().equals(owner[0]) || message.to().equals(owner[0]);
            });

    story.order(new Order.Rebuild());
    story.runUntil(LedgerRecord.Rebuilt.class::isInstance);

    assertThat(attempts).as("builds").hasSize(2);
    assertBlamed();
  }

  @Test
  void aMadeUpCommitAmidTheOverflowLeavesTheHistory() {
    story.forgetInARebuild(() -> detachSmall(1));
    long madeUp = story.ask(() -> story.client.explain(detaches.keySet().iterator().next())).mark();
    assertThat(madeUpInTheHistory()).containsExactly(madeUp);

    detachSmall(COMMITS_A_VERDICT + 1);

    rebuild();

    assertThat(overflow).isNotEmpty();
    assertThat(madeUpInTheHistory()).hasSize(1).doesNotContain(madeUp);
  }

  private Set<Long> madeUpInTheHistory() {
    long now = story.commit(draft -> draft.write(ROOT));
    var newest = new MarkCalls.Place(now, 0);
    Set<Long> commits = new HashSet<>();
    for (MarkCalls.Place place = newest; !place.equals(MarkCalls.Place.END); ) {
      MarkCalls.Page page = story.forge(new MarkCalls.GetMarks(now, place, 1));
      page.parts().stream()
          .filter(part -> part.origin() == MarkCalls.Origin.MADE_UP)
          .forEach(part -> commits.add(part.size().commit()));
      place = page.next();
    }
    return commits;
  }

  private static boolean marksOverflow(Wires.Message message) {
    return message.request() instanceof LedgerCalls.Submit(Verdict verdict, _)
        && verdict.marksOverflow();
  }

  private void detachSmall(int commits) {
    detach(commits, OBJECTS_A_COMMIT);
  }

  /** They are due when it returns. */
  private void detach(int commits, int objects) {
    for (int i = 0; i < commits; i++) {
      long top = story.folder(objects - 1, 1)[0];
      detaches.put(top, new Detachment(Cause.CUT_OFF, top, ROOT, story.unlink(ROOT, top)));
    }
    story.world.runFor(3 * Story.GRACE_MS);
  }

  private Detachment explained(long id) {
    return story.ask(() -> story.client.explain(id)).detachment();
  }

  private void assertBlamed() {
    detaches.forEach(
        (top, detach) -> assertThat(explained(top)).as("blamed for %d", top).isEqualTo(detach));
  }
}
