package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.command;

import org.junit.jupiter.api.Test;

/** A command advises only what works, and promises only what happens. */
class AdviceTest extends BackedUpCluster {
  @Test
  void whereBodiesHoldIdsNoCommandAdvisesBareLinks() {
    client.operator().pause("checking");
    client.declareBodiesHoldIds();
    long top = child(0, "folder");
    long detach = client.update(tx -> tx.unlink(0, top));
    rewrite(0, "edited");

    assertThat(command("explain", top, "--dir", dir()).out())
        .contains("through the application")
        .doesNotContain("winnow relink");
    assertThat(command("undo", detach, "--dir", dir()).err())
        .contains("through the application")
        .doesNotContain("--links-only");
  }

  @Test
  void resumeNamesTheHoldsThatKeepOrphans() {
    client.operator().pause("checking");
    command("hold", "add", "report", "--for", "1h", "--dir", dir());

    assertThat(command("resume", "--dir", dir()).out()).contains("report").doesNotContain("go now");
  }
}
