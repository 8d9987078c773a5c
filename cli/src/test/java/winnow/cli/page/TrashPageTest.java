package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.cli.SharedCluster;
import winnow.v1.StatusReply;

/** An operator's accidents, mended from the page. */
class TrashPageTest extends OperatorsPage {
  private static final String REASON = "<img src=x onerror=alert(1)>" + "long".repeat(30);

  @Test
  void theTrashListsEveryDetachLargestFirstAndFitsAPhone() throws IOException {
    long large = detach(0, folder(0, 2_048));
    for (int size = 1; size <= 11; size++) {
      detach(0, folder(0, size));
    }

    page.awaitText("trash-total", "2,114 objects, 2.1 MiB");
    assertThat(page.textsOf("#trash td:first-child"))
        .containsExactly("2,048", "11", "10", "9", "8", "7", "6", "5", "4", "3");
    assertThat(String.join("|", page.textsOf("#trash tr:nth-child(2) td")))
        .matches(
            "2,048\\|2.0 MiB\\|.*\\d\\d:\\d\\d:\\d\\d\\|in \\d+ min\\|\\d+\\|root\\|"
                + large
                + "\\|operator\\|Undo…");
    page.click("#trash [name=explain]");
    page.awaitText("explanation", "is detached");
    for (int width : List.of(1280, 900, 600, 360)) {
      page.resize(width, 1000);
      page.photograph("trash-" + width);
      page.assertFits();
    }

    page.click("[name=next]");
    SharedCluster.await(
        "the rest shows", () -> page.textsOf("#trash td:first-child").equals(List.of("2", "1")));

    page.click("#sign-out");
    page.type("token", cluster.local().file().monitoringToken());
    page.awaitText("trash-note", "The operator's token shows them all");
    page.awaitText("trash", "2,048");
    assertThat(page.textOf("trash")).doesNotContain("Undo");

    page.click("#sign-out");
    page.type("token", cluster.access().token());
    page.awaitText("trash-total", "2,114 objects");
    cluster.local().kill("collector-1");
    page.awaitText("trash-note", " s old.");
  }

  @Test
  void anUndoSaysWhatItWillDoAndActsOnceIfItsAnswerIsLost() {
    long folder = folder(0, 5);
    long commit =
        client.update(
            transaction -> {
              transaction.unlink(0, folder);
              transaction.link(0, transaction.create(List.of(), ByteString.EMPTY));
            });

    ask("undo", commit);
    page.awaitText("effects", "5 objects in the trash");
    assertThat(page.textOf("effects"))
        .contains(
            "references of 1 object (0)", "What it created or linked again goes to the trash");
    page.click("#close");
    assertThat(client.read(0).getVersion()).isEqualTo(commit);

    page.whenFetched(
        "if (url.endsWith('/undo') && !window.lost) throw window.lost = new TypeError();");
    ask("undo", commit);
    page.click("#confirm");
    page.awaitText("problem", "not known whether this was done");
    confirm("The commit is undone");
    assertThat(client.read(0).getRefsList()).containsExactly(folder);
    assertThat(page.textOf("effects")).contains("TID " + client.read(0).getVersion());
  }

  @Test
  void thePlanNamesWhatAnUndoWouldCutOff() {
    long parent = folder(0, 1);
    long lost = folder(parent, 5);
    long moved = folder(0, 3);
    long commit = client.update(it -> it.write(parent, List.of(moved), ByteString.EMPTY));
    detach(0, moved);

    ask("undo", commit);
    page.awaitText("effects", "It would leave detached");
    assertThat(page.textOf("effects")).doesNotContain("--");
    assertThat(page.textOf("effects")).contains(Long.toString(moved));
    confirm("The references are back");
    assertThat(client.read(parent).getRefsList()).containsExactly(lost, moved);
  }

  @Test
  void laterEditsAreKeptAndAParentThatIsDetachedItselfIsNamed() throws IOException {
    long parent = folder(0, 1);
    long folder = folder(parent, 5);
    long commit = detach(parent, folder);
    ByteString edited = ByteString.copyFromUtf8("edited");
    page.resize(360, 740);

    ask("undo", commit);
    page.awaitText("effects", "restores the earlier body");
    client.update(transaction -> transaction.write(parent, List.of(), edited));
    confirm("The whole commit cannot be undone");
    page.click("#close");
    assertThat(client.read(parent).getRefsList()).isEmpty();

    long later = detach(0, parent);
    page.awaitText("trash", Long.toString(later));
    ask("undo", commit);
    page.awaitText("effects", "have been written again: " + parent);
    page.photograph("undo-360");
    page.assertFits();
    confirm("The references are back");

    page.awaitText("effects", "Still detached: Object " + parent);
    assertThat(client.read(parent).getRefsList()).containsExactly(folder);
    assertThat(client.read(parent).getData()).isEqualTo(edited);
  }

  @Test
  void pauseUndoOneApproveAnotherAndResume() throws IOException {
    page.click("[name=pause]");
    page.awaitText("effects", "Nothing more is reclaimed");
    page.type("pause-reason", REASON);
    confirm("Reclaiming is paused");
    page.click("#close");
    page.awaitText("pauses", REASON);
    assertThat(page.textsOf("img")).isEmpty();
    assertThat(client.status().getPausesList())
        .map(StatusReply.Pause::getReason)
        .containsExactly(REASON);

    long kept = folder(0, 300);
    long unwanted = folder(0, 200);
    client.operator().setSweepLimit(100);
    long accident = detach(kept, client.read(kept).getRefs(0));
    long meant = detach(0, unwanted);
    client.operator().setGrace(Duration.ofSeconds(2));
    page.awaitText("trash", "on resume");
    page.awaitText("trash", "awaits approval");
    page.awaitText("sweeps", "awaits approval");
    for (int width : List.of(360, 900, 1280)) {
      page.resize(width, 1000);
      page.photograph("paused-" + width);
      page.assertFits();
    }

    page.click("[name=resume]");
    page.awaitText("effects", "1 object, 1.0 KiB, of 201 objects");
    page.click("#close");
    page.whenFetched(
        """
        if (reply.ok && url.endsWith('preview') && !window.onePage) {
          return Response.json({...await reply.json(), nextPage: '1-1', totalObjects: '250'});
        }
        """);
    page.click("[name=resume]");
    page.awaitText("effects", "between 1 and 50 objects");
    page.click("#close");
    page.driver.executeScript("window.onePage = true");
    ask("undo", accident);
    confirm("The commit is undone");
    page.click("#close");
    ask("approve", meant);
    page.awaitText("effects", "200 objects can then be reclaimed");
    confirm("approved");
    page.click("#close");
    page.awaitText("trash-total", "200 objects");
    page.awaitText("trash", "on resume");

    page.click("[name=resume]");
    page.awaitText("effects", "200 objects, 200.0 KiB, of 200 objects");
    page.photograph("resume-1280");
    assertThat(client.status().getObjectsReclaimed()).isZero();
    confirm("That pause has ended");

    SharedCluster.await("they go", () -> client.status().getObjectsReclaimed() == 200);
    page.awaitText("trash", "Nothing here waits");
    assertThat(client.read(kept).getRefsCount()).isEqualTo(299);
  }
}
