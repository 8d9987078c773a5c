package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.model.Role;
import winnow.model.log.JudgeRecord;
import winnow.model.message.DetachCalls.Large;
import winnow.model.message.DetachCalls.Summary;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Explanation;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.ExplainCalls.Pending;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/** The status shows every large detach soon, and no answer is wrong while the judge is behind. */
class DetachStatusStoriesTest {
  private static final long WINDOW_MS = 60_000;
  private static final long SOON_MS = 2_000;
  private static final int DOCUMENTS = 4_500;

  private final Story story = new Story();

  DetachStatusStoriesTest() {
    story.order(new Order.SetGrace(WINDOW_MS));
  }

  static Stream<Order> suspensions() {
    return Stream.of(
        new Order.Pause("a test"),
        new Order.Hold("a test", 10 * WINDOW_MS),
        new Order.SetSweepLimit(100));
  }

  @ParameterizedTest
  @MethodSource("suspensions")
  void aLargeDetachIsShownForAsLongAsItIsKept(Order suspension) {
    long top = story.folder(DOCUMENTS, 3)[0];
    story.order(suspension);
    long commit = story.unlink(ROOT, top);
    var expected =
        new Summary(
            DOCUMENTS + 1,
            3 * (DOCUMENTS + 1),
            List.of(new Large(commit, top, DOCUMENTS + 1, DOCUMENTS + 2, true, false)),
            List.of());

    story.world.runFor(SOON_MS);
    assertThat(summary()).isEqualTo(expected);
    story.world.runFor(WINDOW_MS + SOON_MS);
    assertThat(summary()).isEqualTo(expected);
    story.restart(story.fleet.nodes(Role.LEDGER));
    assertThat(summary()).isEqualTo(expected);

    story.link(ROOT, top);
    story.world.runFor(2 * SOON_MS);
    assertThat(summary()).isEqualTo(Summary.NOTHING);
  }

  @Test
  void anEmptiedFolderIsShownAfterSmallerDetachesUntilItIsReclaimed() {
    List<Long> smaller = Stream.generate(() -> story.folder(1_000, 1)[0]).limit(12).toList();
    long[] folder = story.folder(4 * DOCUMENTS, 1);
    smaller.forEach(top -> story.unlink(ROOT, top));
    long commit = story.commit(draft -> draft.write(folder[0]).clear());

    story.world.runFor(SOON_MS);
    assertThat(summary().objects()).isEqualTo(4 * DOCUMENTS);
    assertThat(summary().largest().getFirst())
        .extracting(Large::commit, Large::objects)
        .containsExactly(commit, 4L * DOCUMENTS);
    assertThat(preview().subtrees())
        .filteredOn(row -> row.tops() > 1)
        .isNotEmpty()
        .noneMatch(row -> row.detachment().cause() == Cause.CUT_OFF);

    story.world.runFor(WINDOW_MS + 3 * SOON_MS);
    assertThat(summary()).isEqualTo(Summary.NOTHING);
  }

  @Test
  void aRowOfOldGarbageDoesNotClaimThatOneTopHoldsItAll() {
    long folder = story.folder(400, 3)[0];
    story.order(new Order.Pause("a test"));
    story.commit(draft -> draft.write(folder).clear());
    story.world.runFor(2 * WINDOW_MS);

    story.order(new Order.Rebuild());
    story.world.runFor(WINDOW_MS);

    assertThat(preview().subtrees())
        .filteredOn(row -> row.objects() > 1)
        .isNotEmpty()
        .allMatch(row -> row.tops() == 0);
    story.link(ROOT, preview().subtrees().getFirst().top());
    story.world.runFor(SOON_MS);
    assertThat(preview().subtrees().stream().mapToLong(row -> row.objects()).sum()).isEqualTo(399);
  }

  @Test
  void whatARebuildFindsDetachedWithNoVerdictIsNotShownAsTheWorkOfACommit() {
    long top = story.folder(DOCUMENTS, 3)[0];
    story.order(new Order.Pause("a test"));
    story.world.wires().drop(message -> SweepLimitStories.is("GetEvents", message.request()));
    story.unlink(ROOT, top);
    story.world.runFor(2 * WINDOW_MS);

    story.order(new Order.Rebuild());
    story.world.runFor(WINDOW_MS);

    assertThat(summary().largest())
        .extracting(Large::top, Large::foundByRebuild)
        .containsExactly(tuple(top, true));
  }

  @Test
  void whatWasJudgedBeforeTheRebuildStillIs() {
    long top = story.folder(DOCUMENTS, 3)[0];
    story.order(new Order.Pause("a test"));
    story.unlink(ROOT, top);
    story.world.runFor(2 * WINDOW_MS);

    story.order(new Order.Rebuild());
    story.world.runFor(WINDOW_MS);

    assertThat(summary().largest())
        .singleElement()
        .returns(top, Large::top)
        .returns(false, Large::foundByRebuild);
  }

  @Test
  void theBytesOfALargeDetachFollowItsWritesAndPartialRelinks() {
    long[] folder = story.folder(6 * DOCUMENTS, 2);
    story.unlink(ROOT, folder[0]);
    story.world.runFor(2 * SOON_MS);
    long bytes = 2L * folder.length;
    assertThat(summary().bytes()).isEqualTo(bytes);

    story.commit(50, draft -> draft.write(folder[9]));
    assertThat(preview().totals().bytes()).isEqualTo(bytes + 48);

    story.link(ROOT, folder[9]);
    story.world.runFor(2 * SOON_MS);
    assertThat(summary().bytes()).isEqualTo(bytes - 2);
  }

  @Test
  void aCommitThatIsBeingSearchedHasARunningCount() {
    long top = story.folder(4 * DOCUMENTS, 1)[0];
    story.world.runFor(SOON_MS);
    story
        .world
        .wires()
        .delay(
            message ->
                message.reply() != null
                        && message.request() instanceof LedgerCalls.Submit submit
                        && submit.record() instanceof JudgeRecord.Piece
                    ? 4_500
                    : 0);
    long commit = story.unlink(ROOT, top);
    story.world.runFor(SOON_MS);

    assertThat(summary().objects()).isEqualTo(4 * DOCUMENTS + 1);
    assertThat(summary().largest())
        .extracting(Large::commit, Large::counted)
        .containsExactly(tuple(commit, false));
    Pending pending = preview();
    assertThat(pending.complete()).isFalse();
    assertThat(pending.judged()).isLessThan(commit);
    assertThat(pending.subtrees())
        .containsExactly(Subtree.uncounted(commit, top, 4 * DOCUMENTS + 1));
  }

  @Test
  void marksThatAreOutOfDateMisleadNoAnswer() {
    long home = story.child(ROOT);
    long[] ids = Stream.generate(() -> story.child(home)).limit(3).mapToLong(id -> id).toArray();
    long[] cuts = Arrays.stream(ids).map(id -> story.unlink(home, id)).toArray();
    story.world.runFor(SOON_MS);
    story
        .world
        .wires()
        .delay(message -> RequestNames.is("GetEvents", message.request()) ? WINDOW_MS : 0);
    long untouched = ids[0];
    long relinked = ids[1];
    long cutAgain = ids[2];
    story.commit(draft -> draft.link(ROOT, relinked).link(ROOT, cutAgain));
    long unjudged = story.commit(draft -> draft.unlink(ROOT, cutAgain).unlink(ROOT, home));
    story.commit(draft -> draft.write(home));

    assertThat(explain(relinked).fate()).isEqualTo(Fate.REACHABLE);
    assertThat(explain(untouched).detachment())
        .isEqualTo(new Detachment(Cause.DROPPED, untouched, home, cuts[0]));
    assertThat(explain(cutAgain).detachment())
        .isEqualTo(new Detachment(Cause.CUT_OFF, cutAgain, ROOT, unjudged));
    assertThat(explain(home))
        .extracting(Explanation::fate, Explanation::detachedBy)
        .containsExactly(Fate.DETACHED, 0L);
    Pending pending = preview();
    assertThat(pending.complete()).isFalse();
    assertThat(pending.subtrees())
        .hasSize(3)
        .noneMatch(row -> row.detachment().cause() == Cause.CUT_OFF);
  }

  private Summary summary() {
    return story.status().detached().summary();
  }

  private Explanation explain(long id) {
    return story.ask(() -> story.client.explain(id));
  }

  private Pending preview() {
    return story.ask(() -> story.client.preview(0, 1_000));
  }
}
