package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Explanation;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.model.message.Status;
import winnow.v1.PreviewReply;

/** A set that was counted inside its window takes the place of the index's estimate, or not. */
class PreviewsTest {
  private static final long TOP = 70;
  private static final long PARENT = 60;
  private static final long COMMIT = 500;
  private static final long ESTIMATED = 10;
  private static final long COUNTED = 9_000;
  private static final Detachment DROPPED = new Detachment(Cause.DROPPED, TOP, PARENT, COMMIT);

  @AutoClose private final ScriptedDatabase database = new ScriptedDatabase();

  @Test
  void aSetUnderOneDetachedTopIsListedOnceWithItsExactSize() {
    PreviewReply reply = preview(1, Fate.DETACHED, DROPPED, Fate.REACHABLE);

    assertThat(reply.getSubtreesList())
        .containsExactly(
            PreviewReply.Subtree.newBuilder()
                .setTop(TOP)
                .setObjects(COUNTED)
                .setBytes(2 * COUNTED)
                .setDetachedBy(COMMIT)
                .setCounted(true)
                .setFormerParent(PARENT)
                .build());
    assertThat(reply.getTotalObjects()).isEqualTo(COUNTED);
  }

  @Test
  void aParentThatTheRootMayNotReachIsNotAdvised() {
    for (Fate parent : List.of(Fate.DETACHED, Fate.UNDECIDED)) {
      PreviewReply reply = preview(1, Fate.DETACHED, DROPPED, parent);

      assertThat(reply.getTotalObjects()).isEqualTo(COUNTED);
      assertThat(reply.getSubtrees(0).hasFormerParent()).isFalse();
    }
  }

  @Test
  void aSetWithSeveralTopsIsNotChargedToOne() {
    assertOnlyEstimated(preview(2, Fate.DETACHED, DROPPED, Fate.REACHABLE));
  }

  @Test
  void aSetThatIsLinkedAgainIsLeftOut() {
    assertOnlyEstimated(preview(1, Fate.REACHABLE, DROPPED, Fate.REACHABLE));
  }

  @Test
  void aSetThatDoesNotHangFromWhatItsCommitDroppedIsLeftOut() {
    for (Detachment other :
        List.of(
            new Detachment(Cause.DROPPED, TOP + 1, PARENT, COMMIT),
            new Detachment(Cause.DROPPED, TOP, PARENT, COMMIT + 1),
            new Detachment(Cause.NEVER_LINKED, TOP, ROOT, COMMIT))) {
      assertOnlyEstimated(preview(1, Fate.DETACHED, other, Fate.REACHABLE));
    }
  }

  private static void assertOnlyEstimated(PreviewReply reply) {
    assertThat(reply.getSubtreesList())
        .extracting(PreviewReply.Subtree::getObjects)
        .containsExactly(ESTIMATED);
  }

  private PreviewReply preview(long tops, Fate top, Detachment how, Fate parent) {
    var sweep =
        new Status.Sweep(1, COUNTED, 0, false, false, 2 * COUNTED, 1_000, COMMIT, tops, TOP);
    database.status = ScriptedDatabase.status(0, true, "", List.of(), List.of(sweep));
    database.subtrees = List.of(new Subtree(DROPPED, ESTIMATED, 1, COMMIT, false));
    database.explanations =
        Map.of(
            TOP, new Explanation(top, new long[] {TOP}, how, COMMIT, 0),
            PARENT, new Explanation(parent, new long[] {PARENT}, Detachment.unknown(PARENT), 0, 0));
    return Previews.preview(database, 0, 100);
  }
}
