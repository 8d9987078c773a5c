package winnow.server.api.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.message.ActivityCalls.Activity;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.server.api.Rejection;
import winnow.server.api.ScriptedDatabase;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;

class PreviewsTest {
  @AutoClose private final ScriptedDatabase database = new ScriptedDatabase();

  @Test
  void aFormerParentIsGivenOnlyIfTheRootIsKnownToReachIt() {
    database.subtrees =
        List.of(
            new Subtree(
                new Detachment(Cause.CUT_OFF, 70, 60, 500),
                9_000,
                18_000,
                500,
                true,
                500,
                1,
                false,
                0),
            new Subtree(
                new Detachment(Cause.DROPPED, 71, 61, 501), 10, 1, 501, false, 501, 1, false, 0));

    PreviewReply reply = Previews.reply(database, database.preview(Selection.firstPage(0, 100)));

    assertThat(reply.getSubtreesList())
        .containsExactly(
            row(70, 9_000, 18_000, 500)
                .setCounted(true)
                .setFormerParent(60)
                .setDroppedBy(60)
                .build(),
            row(71, 10, 1, 501).setDroppedBy(61).build());
    assertThat(reply.getTotalObjects()).isEqualTo(9_010);
    assertThat(reply.getTotalBytes()).isEqualTo(18_001);
  }

  @Test
  void aSearchByNameFindsAMoveThatDetached() {
    var how = new Detachment(Cause.DROPPED, 71, 61, 501);
    database.subtrees = List.of(new Subtree(how, 10, 1, 501, true, 501, 1, true, 0));
    database.log = List.of(new Activity(501, "ann", "", 2, 1, 0, new long[] {61}));

    assertThat(search(PreviewRequest.newBuilder().setAuthor("ann")).getTotalObjects())
        .isEqualTo(10);
    assertThat(search(PreviewRequest.newBuilder().setAuthor("bob")).getTotalObjects()).isZero();
  }

  @Test
  void aSearchByNameFindsAnUploadThatWasNeverLinked() {
    var how = new Detachment(Cause.NEVER_LINKED, 71, 0, 501);
    database.subtrees = List.of(new Subtree(how, 10, 1, 501, true, 501, 1, true, 0));
    database.log = List.of(new Activity(501, "ann", "", 10, 0, 0, new long[0]));

    assertThat(search(PreviewRequest.newBuilder().setAuthor("ann")).getTotalObjects())
        .isEqualTo(10);
  }

  @Test
  void aSearchByABusyNameIsCompleteIfTheTrashFitsAPage() {
    database.subtrees =
        LongStream.of(501, 502)
            .mapToObj(tid -> new Detachment(Cause.NEVER_LINKED, tid - 430, 0, tid))
            .map(how -> new Subtree(how, 10, 1, how.commit(), true, how.commit(), 1, true, 0))
            .toList();
    database.log =
        LongStream.iterate(11_000, tid -> tid > 500, tid -> tid - 1)
            .mapToObj(
                tid -> new Activity(tid, tid == 502 ? "bob" : "ann", "", 1, 0, 0, new long[0]))
            .toList();

    PreviewReply reply = search(PreviewRequest.newBuilder().setAuthor("ann"));
    assertThat(reply.getComplete()).isTrue();
    assertThat(reply.getSubtreesList()).extracting(it -> it.getMark()).containsExactly(501L);

    database.nextPage = new Cursor(10, 501);
    assertThat(search(PreviewRequest.newBuilder().setAuthor("ann")).getComplete()).isFalse();
  }

  @Test
  void aSearchIsIncompleteIfTheTrashReachesBackFurtherThanTheLog() {
    database.log = List.of(new Activity(501, "ann", "", 1, 1, 1, new long[] {61}));
    for (var request :
        List.of(
            PreviewRequest.newBuilder().setAuthor("ann"),
            PreviewRequest.newBuilder().setParent(7))) {
      database.oldest = IdSet.of(501);
      assertThat(search(request).getComplete()).isTrue();
      database.oldest = IdSet.of(400, 501);
      assertThat(search(request).getComplete()).isFalse();
    }
    assertThat(search(PreviewRequest.newBuilder().setId(7)).getComplete()).isTrue();
  }

  private PreviewReply search(PreviewRequest.Builder request) {
    return TrashSearch.of(request.build()).preview(database, Selection.firstPage(0, 100));
  }

  @Test
  void theNextPageIsReadBackAndNothingElseIs() {
    Selection first = Selection.firstPage(0, 100);
    assertThat(Previews.reply(database, database.preview(first)).getNextPage()).isEmpty();

    database.nextPage = new Cursor(12, 1_800_000_000_000_000L);

    assertThat(Previews.cursorOf(Previews.reply(database, database.preview(first)).getNextPage()))
        .isEqualTo(database.nextPage);
    for (String page : List.of("12", "0-5", "5-0", "-1-5", "1-99999999999999999999")) {
      assertThatThrownBy(() -> Previews.cursorOf(page)).isInstanceOf(Rejection.class);
    }
  }

  @Test
  void anyTextForAPageOrAHistoryIsReadOrRefused() {
    List<String> pieces = List.of("-", "-", "0", "7", "z", "+", " ", "\u0663", "9".repeat(17));
    SplittableRandom random = new SplittableRandom(1);
    for (Consumer<String> reader :
        List.<Consumer<String>>of(Previews::cursorOf, RequestFields::historyIn)) {
      int refused = 0;
      for (int round = 0; round < 20_000; round++) {
        var text = random.ints(random.nextInt(6), 0, pieces.size()).mapToObj(pieces::get);
        try {
          reader.accept(String.join("", text.toList()));
        } catch (Rejection _) {
          refused++;
        }
      }
      assertThat(refused).isBetween(1, 19_999);
    }
  }

  private static PreviewReply.Subtree.Builder row(long top, long objects, long bytes, long commit) {
    return PreviewReply.Subtree.newBuilder()
        .setTop(top)
        .setTops(1)
        .setObjects(objects)
        .setBytes(bytes)
        .setDetachedBy(commit)
        .setMark(commit);
  }
}
