package winnow.server.api.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Explanation;
import winnow.model.message.ExplainCalls.Fate;
import winnow.server.api.ScriptedDatabase;

class ExplanationsTest {
  @AutoClose private final ScriptedDatabase database = new ScriptedDatabase();

  @Test
  void aWindowThatABuildStartedIsNotBlamedOnACommit() {
    var found = new Explanation(Fate.DETACHED, new long[] {7}, Detachment.unknown(7), 500, 0);
    database.explanations =
        Map.of(7L, found.ofAnIndexBuiltAt(500), 8L, found.ofAnIndexBuiltAt(400));
    database.windowLeftMs = 60_000;
    Explanations explanations = new Explanations(database);

    assertThat(explanations.explain(7).getSummary())
        .contains("from the build of the index at 500")
        .doesNotContain("commit");
    assertThat(explanations.explain(8).getSummary()).contains("last use in commit 500");
  }

  @Test
  void anAgeThatMayLeaveOutAnOutageIsGivenAsALeastOne() {
    var found = new Explanation(Fate.DETACHED, new long[] {7}, Detachment.unknown(7, 500), 500, 0);
    database.explanations = Map.of(7L, found);
    assertThat(new Explanations(database).explain(7).getSummary()).contains("(about 0 s ago)");

    database.tid = 150_000_000;

    assertThat(new Explanations(database).explain(7).getSummary()).contains("(at least 0 s ago)");
  }
}
