package winnow.server.api.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Cursor;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.server.api.Rejection;
import winnow.server.api.ScriptedDatabase;
import winnow.v1.PreviewReply;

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

    PreviewReply reply = Previews.preview(database, Selection.firstPage(0, 100));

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
  void theNextPageIsReadBackAndNothingElseIs() {
    Selection first = Selection.firstPage(0, 100);
    assertThat(Previews.preview(database, first).getNextPage()).isEmpty();

    database.nextPage = new Cursor(12, 1_800_000_000_000_000L);

    assertThat(Previews.cursorOf(Previews.preview(database, first).getNextPage()))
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
