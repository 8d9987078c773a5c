package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import winnow.cli.SharedCluster;
import winnow.client.WinnowException;
import winnow.v1.Failure;
import winnow.v1.ReadRequest;

/** On the page, an action that has failed never looks like one that has worked. */
class OutcomePageTest extends OperatorsPage {
  @Test
  void neitherADoubleClickNorClosingEarlyHidesAFailure() {
    long parent = folder(0, 1);
    long commit = detach(parent, folder(parent, 5));
    page.beforeFetch(
        """
        if (url.endsWith(window.held)) await new Promise(go => window.send = go);
        if (url.endsWith('/undo') && !window.mended) {
          return Response.json({error: 'INVALID', message: 'it was refused'}, {status: 400});
        }
        """);

    ask("undo", commit);
    page.click("#confirm");
    awaitDialog("it was refused");
    page.endDoubleClickOn("close");
    assertThat(page.textOf("problem")).contains("it was refused");
    page.click("#close");

    undoAndCloseDuring("/undo", commit);
    page.awaitText("missed", "it was refused");
    assertThat(page.textOf("missed")).contains("Undo commit " + commit);
    page.click("[name=dismiss]");
    assertThat(page.textOf("missed")).isEmpty();

    page.awaitText("trash", Long.toString(detach(0, parent)));
    page.driver.executeScript("window.mended = true");
    undoAndCloseDuring("/check-rescue", commit);
    page.awaitText("missed", "Still detached");
  }

  @Test
  void anUndoThatSomebodyElseHasMadeIsNotClaimed() {
    long parent = folder(0, 1);
    long folder = folder(parent, 5);
    long commit = detach(parent, folder);
    client.update(it -> it.write(parent, List.of(), ByteString.copyFromUtf8("edited")));
    ask("undo", commit);
    page.awaitText("confirm", "Put the references back");

    client.operator().relink(folder, parent);
    page.click("#confirm");

    awaitDialog("Nothing was changed", "The references are back");
    assertThat(page.textOf("dialog")).contains("Nothing was changed", "already back");
  }

  @Test
  void whatWasDeletedAgainIsNotCalledBack() {
    long parent = folder(0, 1);
    long folder = folder(parent, 5);
    ask("undo", detach(parent, folder));
    page.awaitText("confirm", "Undo");

    client.operator().relink(folder, parent);
    detach(parent, folder);
    page.click("#confirm");

    awaitDialog("Nothing was changed", "The references are back");
    assertThat(page.textOf("dialog"))
        .contains("undo the later commit")
        .doesNotContain("already back");
  }

  @Test
  void anUndoOfLinksNamesAllThatDiffersFromItsPlan() {
    long parent = folder(0, 1);
    long other = folder(0, 1);
    List<Long> children = Stream.generate(() -> folder(parent, 1)).limit(4).toList();
    long commit =
        client.update(
            it -> {
              it.write(parent, List.of(), ByteString.EMPTY);
              it.link(other, children.getFirst());
            });
    client.update(it -> it.write(parent, List.of(), ByteString.copyFromUtf8("edited")));
    deleteAgain(parent, children.get(1));
    ask("undo", commit);
    page.awaitText("effects", "both the old and the new place: 1 object (" + children.getFirst());

    deleteAgain(parent, children.get(2));
    confirm("Only some references are back");

    assertThat(page.textOf("effects"))
        .contains(
            "Unlike in the plan, left out: 1 object (" + children.get(2),
            "deleted or moved them: 2 objects",
            "both the old and the new place: 1 object (" + children.getFirst());
    assertThat(client.read(parent).getRefsList())
        .containsExactly(children.getFirst(), children.getLast());
  }

  @Test
  void anUndoOfLinksThatMeetsAConflictIsPlannedAgain() {
    long parent = folder(0, 1);
    List<Long> children = List.of(folder(parent, 1), folder(parent, 1));
    long commit = client.update(it -> it.write(parent, List.of(), ByteString.EMPTY));
    client.update(it -> it.write(parent, List.of(), ByteString.copyFromUtf8("edited")));
    ask("undo", commit);
    page.awaitText("confirm", "Put the references back");

    deleteAgain(parent, children.getFirst());
    confirm("Left out, because later commits");
    confirm("Only some references are back");

    assertThat(client.read(parent).getRefsList()).containsExactly(children.getLast());
  }

  private void deleteAgain(long parent, long child) {
    client.operator().relink(child, parent);
    detach(parent, child);
  }

  @Test
  void anUndoThatDeadCollectorsProlongDoesWhatItPromises() {
    long folder = folder(0, 5);
    long commit = detach(0, folder);
    page.awaitText("trash", Long.toString(commit));
    cluster.local().kill("collector-1");
    client.operator().setGrace(Duration.ofSeconds(1));
    SharedCluster.await("the window has ended", () -> hasExpired(commit - 1));

    ask("undo", commit);

    page.awaitText("effects", "restores the earlier body");
    confirm("The commit is undone");
    assertThat(client.read(0).getRefsList()).containsExactly(folder);
  }

  private boolean hasExpired(long tid) {
    ReadRequest root = ReadRequest.newBuilder().addIds(0).setAt(tid).build();
    return catchThrowable(() -> client.read(root)) instanceof WinnowException refusal
        && refusal.failure().getError() == Failure.Error.SNAPSHOT_TOO_OLD;
  }

  private void undoAndCloseDuring(String call, long commit) {
    page.driver.executeScript("window.held = arguments[0]; window.send = null", call);
    ask("undo", commit);
    page.click("#confirm");
    page.awaitScript("return !!window.send");
    page.driver.findElement(By.id("close")).sendKeys(Keys.ESCAPE);
    page.driver.executeScript("window.held = null; window.send()");
  }
}
