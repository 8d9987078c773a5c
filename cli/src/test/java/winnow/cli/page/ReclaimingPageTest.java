package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import winnow.cli.SharedCluster;
import winnow.v1.PreviewRequest;
import winnow.v1.StatusReply;

/** Resume and Approve say what they will act on, and act on nothing else. */
class ReclaimingPageTest extends OperatorsPage {
  private static final String CHANGED = "Things have changed";

  @Test
  void aResumeNamesItsPauseAndAsksAgainOnceAnotherProtectionHasEnded() {
    long other = client.operator().pause("another's");
    long mine = client.operator().pause("my own");
    client.operator().addHold("report", Duration.ofHours(1));
    askToResume(mine);
    page.awaitText("effects", "waits for 1 more");

    client.operator().resume(other);
    confirmInVain(mine);
    assertThat(page.textOf("effects"))
        .contains("my own", "The holds are: report")
        .doesNotContain("another's", "goes on at once");

    client.operator().releaseHold("report");
    confirmInVain(mine);
    assertThat(page.textOf("effects")).contains("goes on at once");
    confirm("That pause has ended");
    assertThat(client.status().getPausesList()).isEmpty();
  }

  @Test
  void aResumeThatAnotherOvertakesOnItsWayIsRefused() {
    long other = client.operator().pause("another's");
    long mine = client.operator().pause("my own");
    page.beforeFetch(
        "if (url.endsWith('resume') && !window.send) await new Promise(go => window.send = go);");
    askToResume(mine);
    page.click("#confirm");
    page.awaitScript("return !!window.send");

    client.operator().resume(other);
    page.driver.executeScript("window.send()");

    awaitNewQuestion(mine);
  }

  @Test
  void aResumeAsksAgainIfWhatItDidNotNameHasFallenDue() {
    long folder = folder(0, 200);
    long pause = client.operator().pause("checking");
    client.operator().setGrace(Duration.ofSeconds(2));
    askToResume(pause);
    page.awaitText("effects", "no pause stands: 0 objects");

    detach(0, folder);
    page.awaitText("trash-total", "200 objects");
    SharedCluster.await(
        "it is due",
        () ->
            client
                    .operator()
                    .preview(PreviewRequest.getDefaultInstance())
                    .getSubtrees(0)
                    .getDueInMs()
                == 0);
    confirmInVain(pause);

    assertThat(page.textOf("effects")).contains("no pause stands: 200 objects");
    confirm("That pause has ended");
  }

  @Test
  void anApprovalSaysWhenTheWindowEndsAndAsksAgainIfThatHasChanged() {
    long folder = folder(0, 200);
    client.operator().setSweepLimit(100);
    long commit = detach(0, folder);
    page.awaitText("sweeps", "awaits approval");
    ask("approve", commit);
    page.awaitText("effects", "200 objects can then be reclaimed");
    assertThat(page.textOf("effects")).containsPattern("when the window ends, in \\d\\d min");

    client.operator().setGrace(Duration.ofSeconds(2));
    SharedCluster.await("it is due", () -> client.status().getSweeps(0).getDueInMs() == 0);
    page.click("#confirm");
    awaitDialog(CHANGED);
    assertThat(page.textOf("problem")).contains(CHANGED);

    assertThat(page.textOf("effects")).contains("reclaimed at once");
    assertThat(client.status().getSweeps(0).getAwaitsApproval()).isTrue();
  }

  private void askToResume(long pause) {
    page.click("[name=resume][value='%d']".formatted(pause));
  }

  private void confirmInVain(long pause) {
    page.click("#confirm");
    awaitNewQuestion(pause);
  }

  private void awaitNewQuestion(long pause) {
    awaitDialog(CHANGED, "That pause has ended");
    assertThat(client.status().getPausesList()).map(StatusReply.Pause::getId).contains(pause);
  }
}
