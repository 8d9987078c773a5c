package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The page lists and offers nothing that has stopped being true. */
class StaleListPageTest extends OperatorsPage {
  @Test
  void withoutCollectorsDueTimesRunOnAndAnUndoneRowGoes() {
    long undone = detach(0, folder(0, 5));
    page.awaitText("trash", Long.toString(undone));
    cluster.local().kill("collector-1");
    page.awaitText("trash-note", " s old.");

    page.driver.executeScript("const now = Date.now; Date.now = () => now() + 20 * 60_000");
    page.awaitText("trash-note", " min old.");
    assertThat(page.textOf("trash")).containsPattern("in \\d min");
    client.operator().setGrace(Duration.ofMinutes(15));
    page.awaitText("trash", "now");

    ask("undo", undone);
    confirm("The commit is undone");
    assertThat(page.textsOf("#trash td")).doesNotContain(Long.toString(undone));
  }

  @Test
  void aLaterPageThatEmptiesGivesWayToTheOneBefore() {
    for (int size = 2; size <= 11; size++) {
      detach(0, folder(0, size));
    }
    long smallest = folder(0, 1);
    long commit = detach(0, smallest);
    page.awaitText("trash-total", "66 objects");
    page.click("[name=next]");
    page.awaitText("trash", Long.toString(commit));

    client.operator().relink(smallest, 0);

    page.awaitText("trash-total", "65 objects");
    assertThat(page.textsOf("#trash td:first-child")).hasSize(10);
  }

  @Test
  void theNextTokenGetsNoFilterAndNoButtonsThatItMayNotUse() {
    client.operator().pause("checking");
    client.operator().setSweepLimit(100);
    detach(0, folder(0, 1_000));
    page.click("#period [value='60000']");

    page.click("#sign-out");
    page.type("token", cluster.local().file().monitoringToken());
    page.awaitText("trash", "awaits approval");

    assertThat(page.textOf("cluster"))
        .doesNotContain("Pause reclaiming", "Resume…", "Approve…", "Undo…");
    assertThat(page.textsOf("#period :checked")).containsExactly("any time");
  }

  @Test
  void anExplanationThatCannotBeRenewedIsTakenAway() {
    page.type("object", Long.toString(folder(0, 1)));
    page.awaitText("explanation", "is reachable");

    page.beforeFetch("if (url.endsWith('/explain')) await new Promise(() => {});");

    page.awaitText("explanation", "may be out of date");
    assertThat(page.textOf("explanation")).doesNotContain("is reachable");
  }

  @Test
  void whereBodiesHoldIdsNoRelinkIsAdvised() {
    long folder = folder(0, 2);
    client.declareBodiesHoldIds();
    page.whenStatusArrives(
        "window.knows = window.declared; window.declared = status.bodiesHoldIds;");
    page.awaitScript("return window.knows");
    detach(0, folder);

    page.type("object", Long.toString(folder));

    page.awaitText("explanation", "To keep it");
    assertThat(page.textOf("explanation")).contains("undo").doesNotContain("relink");
  }
}
