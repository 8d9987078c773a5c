package winnow.testkit.chaos.check;

import static winnow.testkit.chaos.check.Lies.catches;
import static winnow.testkit.chaos.check.Story.NEWEST;
import static winnow.testkit.chaos.check.Story.body;
import static winnow.testkit.chaos.check.Story.present;
import static winnow.testkit.chaos.check.Story.reclaimed;
import static winnow.testkit.chaos.check.Story.request;
import static winnow.testkit.chaos.check.Story.write;
import static winnow.v1.ExplainReply.Fate.ABSENT;
import static winnow.v1.ExplainReply.Fate.DETACHED;
import static winnow.v1.ExplainReply.Fate.REACHABLE;
import static winnow.v1.ExplainReply.Fate.RECLAIMED;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.ChangesRequest;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainRequest;
import winnow.v1.Failure;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;
import winnow.v1.StoredObject;

/** Explanations, previews and exports describe a state that the database had. */
class ReportLiesTest {
  @Test
  void anExplanationHasTheWrongFate() {
    catches(
        Promise.EXPLAINS_TRULY, lie -> new Story().explain(1, lie ? DETACHED : REACHABLE, 0, 1));
    catches(
        Promise.EXPLAINS_TRULY, lie -> new Story().explain(3, lie ? REACHABLE : DETACHED, 2, 3));
    catches(Promise.EXPLAINS_TRULY, lie -> new Story().explain(lie ? 3 : 9, ABSENT));
    catches(Promise.EXPLAINS_TRULY, lie -> new Story().explain(9, lie ? RECLAIMED : ABSENT));
    catches(Promise.KEPT_IN_WINDOW, lie -> new Story().after(lie ? 4 : 5).explain(3, RECLAIMED));
    catches(
        Promise.EXPLAINS_TRULY,
        lie ->
            new Story()
                .after(6)
                .read(NEWEST, 20, reclaimed(3))
                .explain(3, lie ? DETACHED : RECLAIMED, 2, 3));
  }

  @Test
  void anExplanationUsesAReferenceThatWasDroppedBeforeItBegan() {
    catches(
        Promise.EXPLAINS_TRULY,
        lie -> new Story().explain(3, REACHABLE, 0, 1, 2, 3).begunBefore(lie ? 0 : 1));
  }

  @Test
  void anExplanationLosesAnObjectThatMovesMeanwhile() {
    catches(
        Promise.EXPLAINS_TRULY,
        lie ->
            new Story()
                .commit(request("undo", write(1, 20, 2)), 30)
                .commit(request("move", write(1, 30), write(0, 10, 1, lie ? 2 : 3)), 40)
                .explain(2, DETACHED, 2)
                .begunBefore(1));
  }

  @Test
  void aPreviewCountsWhatIsNoOrphan() {
    catches(Promise.PREVIEWS_TRULY, lie -> new Story().preview(lie ? 1 : 3, 1));
    catches(Promise.PREVIEWS_TRULY, lie -> new Story().preview(lie ? 9 : 3, 1));
    catches(
        Promise.PREVIEWS_TRULY,
        lie -> new Story().commit(request("share", write(1, 20, 3)), 30).preview(2, lie ? 2 : 1));
    catches(
        Promise.PREVIEWS_TRULY,
        lie ->
            new Story()
                .after(6)
                .read(NEWEST, 20, reclaimed(2))
                .preview(2, 1)
                .begunBefore(lie ? 0 : 1));
  }

  @Test
  void aRowKeepsWhatWasDeletedBelowItsRelinkedTopButNotTheTop() {
    var row = PreviewReply.Subtree.newBuilder().setTop(3).setDetachedBy(20).setCounted(true);
    catches(
        Promise.PREVIEWS_TRULY,
        lie ->
            new Story()
                .commit(request("delete", write(2, 10)), 30)
                .commit(request("relink", write(1, 20, 2)), 40)
                .call(
                    PreviewRequest.getDefaultInstance(),
                    PreviewReply.newBuilder().addSubtrees(row.setObjects(lie ? 2 : 1)).build()));
  }

  @Test
  void aRowDoesNotKeepWhatWasDeletedAfterItsTopWasRelinked() {
    var row = PreviewReply.Subtree.newBuilder().setTop(3).setObjects(1).setCounted(true);
    catches(
        Promise.PREVIEWS_TRULY,
        lie ->
            new Story()
                .commit(request("relink", write(1, 20, 2)), 30)
                .commit(request("delete", write(2, 10)), 40)
                .call(
                    PreviewRequest.getDefaultInstance(),
                    PreviewReply.newBuilder()
                        .addSubtrees(row.setDetachedBy(lie ? 20 : 40))
                        .build()));
  }

  @Test
  void aPathThatIsCutShortDoesNotLeadOnToTheRoot() {
    catches(
        Promise.EXPLAINS_TRULY,
        lie -> {
          long id = lie ? 3 : 1;
          return new Story()
              .call(
                  ExplainRequest.newBuilder().setId(id).build(),
                  ExplainReply.newBuilder()
                      .setId(id)
                      .setFate(REACHABLE)
                      .addPath(id)
                      .setOmittedSteps(1)
                      .build());
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aRowWithoutASingleTopCountsMoreThanItsCommitCutOff(int tops) {
    var row =
        PreviewReply.Subtree.newBuilder()
            .setTop(2)
            .setTops(tops)
            .setDetachedBy(20)
            .setCounted(true);
    catches(
        Promise.PREVIEWS_TRULY,
        lie -> previewed(PreviewReply.newBuilder().addSubtrees(row.setObjects(lie ? 3 : 2))));
  }

  @Test
  void aPreviewIsCompleteWithoutACommitThatWasAcknowledged() {
    catches(
        Promise.PREVIEWS_TRULY,
        lie -> previewed(PreviewReply.newBuilder().setJudgedTid(10).setComplete(lie)));
  }

  @Test
  void aRowWithoutACommitCountsMoreOrphansThanAreLeft() {
    var row = PreviewReply.Subtree.newBuilder().setTop(3).setCounted(true);
    catches(
        Promise.PREVIEWS_TRULY,
        lie -> previewed(PreviewReply.newBuilder().addSubtrees(row.setObjects(lie ? 3 : 2))));
    catches(
        Promise.PREVIEWS_TRULY,
        lie ->
            new Story()
                .after(6)
                .status(Story.healthy(20).setObjectsReclaimed(1))
                .call(
                    PreviewRequest.getDefaultInstance(),
                    PreviewReply.newBuilder().addSubtrees(row.setObjects(lie ? 2 : 1)).build()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aCompletePreviewHasTheWrongTotal(int total) {
    var reply = PreviewReply.newBuilder().setJudgedTid(20).setComplete(true);
    catches(Promise.PREVIEWS_TRULY, lie -> previewed(reply.setTotalObjects(lie ? total : 2)));
  }

  private static Story previewed(PreviewReply.Builder reply) {
    return new Story().call(PreviewRequest.getDefaultInstance(), reply.build());
  }

  @Test
  void anExportIsNotOneFreshSnapshot() {
    var root = present(0, 10, 1);
    var one = present(1, 20);
    var oldOne = present(1, 10, 2);
    var two = present(2, 10, 3);
    var three = present(3, 10);
    var otherBody = three.toBuilder().setData(body("b")).build();
    List<UnaryOperator<Story>> flawed =
        List.of(
            story -> story.export(20, 4, root, oldOne, two, three),
            story -> story.export(20, 4, root, one, two, otherBody),
            story -> story.export(20, 4, root, one, three),
            story -> story.export(10, 4, root, oldOne, two, three),
            story -> story.export(20, 3, root, one, two, three),
            story -> story.export(20, 4, root, one, two, reclaimed(3)),
            story -> story.export(20, 4, root, one, two, three, reclaimed(9)),
            story -> story.read(NEWEST, 20, reclaimed(2)).export(20, 4, root, one, two, three));
    for (UnaryOperator<Story> flaw : flawed) {
      catches(
          Promise.EXPORT_IS_A_SNAPSHOT,
          lie ->
              lie
                  ? flaw.apply(new Story().after(6))
                  : new Story().export(20, 4, root, one, two, three));
    }
    catches(
        Promise.KEPT_IN_WINDOW,
        lie -> new Story().after(lie ? 4 : 5).export(20, 4, root, one, reclaimed(2), reclaimed(3)));
  }

  @Test
  void aRestoreIsNotTheStateAtItsTid() {
    StoredObject[] early = {
      present(0, 10, 1), present(1, 10, 2), present(2, 10, 3), present(3, 10)
    };
    Promise restores = Promise.BACKUP_RESTORES;
    catches(restores, lie -> new Story().export(lie ? 20 : 15, 4, early).asRestore(false));
    catches(restores, lie -> new Story().export(10, 4, early).asRestore(lie));
    catches(
        restores,
        lie ->
            new Story()
                .note(lie ? Entry.Kind.BACKUP_FAILED : Entry.Kind.BEGAN)
                .export(10, 4, early)
                .asRestore(false));
    StoredObject[] revived = {present(0, 10, 1), present(1, 20), present(2, 10, 3), present(3, 10)};
    catches(
        restores,
        lie ->
            new Story()
                .after(6)
                .read(NEWEST, 20, reclaimed(2))
                .commit(Story.request("later", Story.write(1, 20)), 30)
                .export(lie ? 30 : 20, 4, revived)
                .asRestore(false));
  }

  @Test
  void theFeedIsNotEveryCommitOnce() {
    long[] create = {10, 3, 2, 1, 0};
    long[] detach = {20, 1};
    List<UnaryOperator<Story>> flaws =
        List.of(
            story -> story.changes(1, 20, detach),
            story -> story.changes(1, 20, detach, create),
            story -> story.changes(10, 20, create, detach),
            story -> story.changes(10, 20, new long[] {20, 2}),
            story -> story.changes(20, 10),
            story -> story.after(121).changes(10, 10),
            story ->
                story.refuse(
                    ChangesRequest.newBuilder().setAfter(10).build(),
                    Failure.Error.SNAPSHOT_TOO_OLD));
    for (UnaryOperator<Story> flaw : flaws) {
      catches(
          Promise.FEED_EXACT,
          lie -> lie ? flaw.apply(new Story()) : new Story().changes(1, 20, create, detach));
    }
  }
}
