package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.model.Ids.ROOT;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.gateway.Database;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Order;
import winnow.model.message.Status;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** Nodes of an existing database are started with the setting {@code grace}. */
class ConfiguredGraceStoriesTest {
  private static final long HOUR_MS = 3_600_000;

  private final Story story = new Story();
  private final List<Node> members = story.fleet.nodes(Role.LEDGER);

  @Test
  void aLongerWindowKeepsWhatWasAlreadyDetached() {
    long[] folder = story.folder(4, 100);
    story.unlink(ROOT, folder[0]);

    restartWith(members, HOUR_MS);

    assertThat(status().graceMs()).isEqualTo(HOUR_MS);
    assertThat(story.present(folder)).hasSize(folder.length);
    assertThat(status().blockers()).noneMatch(line -> line.contains("'grace'"));
  }

  @Test
  void aShorterOneIsNamedAndNotTaken() {
    restartWith(story.fleet.nodes(Role.GATEWAY), HOUR_MS);
    restartWith(members.subList(0, 1), 100);

    assertThat(status().graceMs()).isEqualTo(HOUR_MS);
    assertThat(status().blockers())
        .anyMatch(
            line -> line.contains("'grace'") && line.endsWith(": " + members.getFirst().name()));
  }

  @Test
  void anOrderOutlastsASettingThatStays() {
    restartWith(members, HOUR_MS);
    story.order(new Order.SetGrace(1_000));
    story.world.runFor(20_000);

    restartWith(members, HOUR_MS);

    assertThat(status().graceMs()).isEqualTo(1_000);
    assertThat(status().blockers()).anyMatch(line -> line.contains("'grace'"));
  }

  private void restartWith(List<Node> nodes, long graceMs) {
    for (Node node : nodes) {
      node.machine().crash();
    }
    for (Node node : nodes) {
      node.start();
      story
          .world
          .host(node.machine().address())
          .counters()
          .get(Heartbeat.CONFIGURED_GRACE_MS)
          .add(graceMs);
    }
    story.world.runFor(30_000);
  }

  private Status status() {
    return new Rewind(story).ask(Database::status);
  }
}
