package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.Role;
import winnow.model.message.AuditCalls;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Status;
import winnow.replica.Checkpoints;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;

/** Calls that name the same audit share it, whichever gateway they reach. */
class AuditJoinStoriesTest {
  private static final int LINKS = 3_000;

  private final Story story = new Story();
  private int begun;

  @BeforeEach
  void makeAuditsSlow() {
    story.treeWithParentPointers(LINKS, 1);
    story.world.runFor(2 * Story.GRACE_MS);
    story.fleet.dismissOracle();
    story.world.wires().delay(message -> message.reply() == null ? 20 : 0);
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.request() instanceof LedgerCalls.MarkWholeIndex
                  && message.reply() == null) {
                begun++;
              }
            });
  }

  @Test
  void repeatsShowTheProgressOfOneAuditAndThenItsResult() {
    List<AuditCalls.Running> shown = new ArrayList<>();
    while (poll(1) instanceof AuditCalls.Running running) {
      shown.add(running);
    }
    var findings = (AuditCalls.Findings) poll(1);

    assertThat(begun).isEqualTo(1);
    assertThat(shown).extracting(AuditCalls.Running::marked).isSorted().hasSizeGreaterThan(2);
    assertThat(shown.getLast().marked()).isBetween(1L, findings.reachable());
    assertThat(shown.getLast().compared()).isEqualTo(3 * findings.objects());
    story.world.runFor(9 * 60_000);
    assertThat(poll(1)).isEqualTo(findings);
    assertThat(end(2).tid()).isGreaterThan(findings.tid());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRepeatFindsTheAuditAfterAnotherCollectorHasComeBack(int away) {
    Node collector = story.fleet.nodes(Role.COLLECTOR).get(away);
    collector.machine().pause();
    story.world.runFor(3_000);
    AuditCalls.Findings findings = end(1);
    collector.machine().resume();
    story.world.runFor(10_000);
    assertThat(story.forge(new Status.Get()).healthy()).isTrue();

    assertThat(poll(1)).isEqualTo(findings);
    assertThat(begun).isEqualTo(1);
  }

  @Test
  void aFailedAuditIsTriedAgainButNotForEver() {
    story.world.wires().drop(message -> message.request() instanceof Checkpoints.Keep);
    long beganMs = story.world.millis();
    for (int failuresInARow = 0; failuresInARow < 2; story.world.runFor(5_000)) {
      assertThat(story.world.millis() - beganMs).isLessThan(500_000);
      failuresInARow = poll(1) instanceof AuditCalls.Failed ? failuresInARow + 1 : 0;
    }
    int tries = begun;

    assertThat(poll(1)).isInstanceOf(AuditCalls.Failed.class);
    assertThat(begun).isEqualTo(tries).isGreaterThan(1);
  }

  private AuditCalls.Findings end(long id) {
    return (AuditCalls.Findings) story.ask(() -> story.client.audit(id, Long.MAX_VALUE));
  }

  private AuditCalls.Progress poll(long id) {
    return story.ask(() -> story.client.audit(id, 100));
  }
}
