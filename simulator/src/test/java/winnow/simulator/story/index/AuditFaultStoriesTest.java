package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.model.message.AuditCalls;
import winnow.model.message.Order;
import winnow.replica.Checkpoints;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;

/** A node that restarts loses its checkpoints, and the audit goes on with the other copies. */
class AuditFaultStoriesTest {
  private final Story story = new Story();
  private final Set<Long> markers = new HashSet<>();
  private int asked;

  @ParameterizedTest
  @CsvSource({
    "store-1, SumStore, 1",
    "store-2, SumStore, 3",
    "collector-2, SumIndex, 3",
    "collector-2, GetRanks, 1",
    "store-1, Mark, 1",
    "store-1, Mark, 4",
    "store-2, Mark, 3",
    "store-3, Mark, 5",
    "store-2, Offer, 1",
  })
  void aRestartCostsOnlyThatNodesPiece(String name, String call, int nth) {
    plantAndRestartAt(call, nth, name);

    AuditCalls.Findings findings = story.ask(story.client::unjudgedAudit);

    assertThat(asked).isGreaterThanOrEqualTo(nth);
    assertThat(markers).containsExactly(findings.tid());
    assertExact(findings);
  }

  @ParameterizedTest
  @CsvSource({"SumIndex, 3", "GetRanks, 1"})
  void aRestartOfTheAuditorBeginsItAgain(String call, int nth) {
    plantAndRestartAt(call, nth, "collector-1");

    AuditCalls.Findings findings = story.ask(story.client::unjudgedAudit);

    assertThat(markers).hasSize(2).contains(findings.tid());
    assertExact(findings);
  }

  private void plantAndRestartAt(String call, int nth, String name) {
    story.treeWithParentPointers(30_000, 30);
    long[] orphans = story.treeWithParentPointers(100, 3);
    story.order(new Order.Pause("to keep the orphans"));
    story.runUntilFloorPasses(story.unlink(ROOT, orphans[0]));
    story.fleet.dismissOracle();
    restartAt(call, nth, name::equals);
  }

  private static void assertExact(AuditCalls.Findings findings) {
    assertThat(findings.examples()).isEmpty();
    assertThat(findings.reachable()).isEqualTo(30_001);
    assertThat(findings.objects()).isEqualTo(30_101);
  }

  @Test
  void whatAnUnjudgedCommitLinkedAgainIsAskedOfTheNextStoreToo() {
    long[] folder = story.treeWithParentPointers(100, 3);
    story.order(new Order.Pause("to keep the orphans"));
    story.runUntilFloorPasses(story.unlink(ROOT, folder[0]));
    story.world.wires().drop(it -> it.request().getClass().getName().contains("JudgeCalls$"));
    story.link(ROOT, folder[0]);
    story.fleet.dismissOracle();
    restartAt("GetReferents", 1, _ -> true);

    AuditCalls.Findings findings = story.ask(story.client::unjudgedAudit);

    assertThat(asked).isGreaterThan(1);
    assertThat(markers).containsExactly(findings.tid());
    assertThat(findings.examples()).isEmpty();
  }

  /**
   * Whichever collector answers first runs the audit, and its restart would end it. So it swaps
   * names with collector-1, and is the victim only under that name.
   */
  private static String withoutTheAuditor(String node, String auditor) {
    return node.equals(auditor) ? "collector-1" : node.equals("collector-1") ? auditor : node;
  }

  private void restartAt(String call, int nth, Predicate<String> isVictim) {
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.request() instanceof Checkpoints.Keep keep) {
                markers.add(keep.marker());
              }
              if (message.reply() == null
                  && isVictim.test(withoutTheAuditor(message.to(), message.from()))
                  && RequestNames.is("Calls$" + call, message.request())
                  && ++asked == nth) {
                Node node = story.fleet.node(message.to());
                node.machine().kill();
                node.start();
              }
            });
  }
}
