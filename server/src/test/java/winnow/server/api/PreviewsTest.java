package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.model.message.ExplainCalls.Cause;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.ExplainCalls.Subtree;
import winnow.v1.PreviewReply;

class PreviewsTest {
  @AutoClose private final ScriptedDatabase database = new ScriptedDatabase();

  @Test
  void aFormerParentIsGivenOnlyIfTheRootIsKnownToReachIt() {
    database.subtrees =
        List.of(
            new Subtree(new Detachment(Cause.CUT_OFF, 70, 60, 500), 9_000, 18_000, 500, true),
            new Subtree(new Detachment(Cause.DROPPED, 71, 61, 501), 10, 1, 501, false));

    PreviewReply reply = Previews.preview(database, 0, 100);

    assertThat(reply.getSubtreesList())
        .containsExactly(
            row(70, 9_000, 18_000, 500).setCounted(true).setFormerParent(60).build(),
            row(71, 10, 1, 501).build());
    assertThat(reply.getTotalObjects()).isEqualTo(9_010);
    assertThat(reply.getTotalBytes()).isEqualTo(18_001);
  }

  @ParameterizedTest
  @EnumSource
  void aParentThatTheRootMayNotReachIsNotAdvised(Fate parent) {
    Detachment how = new Detachment(Cause.DROPPED, 70, 60, 500).judgingParent(_ -> parent);
    database.subtrees = List.of(new Subtree(how, 9_000, 18_000, 500, true));

    PreviewReply reply = Previews.preview(database, 0, 100);

    assertThat(reply.getTotalObjects()).isEqualTo(9_000);
    assertThat(reply.getSubtrees(0).hasFormerParent()).isEqualTo(parent == Fate.REACHABLE);
  }

  private static PreviewReply.Subtree.Builder row(long top, long objects, long bytes, long commit) {
    return PreviewReply.Subtree.newBuilder()
        .setTop(top)
        .setObjects(objects)
        .setBytes(bytes)
        .setDetachedBy(commit);
  }
}
