package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.cli.SharedCluster;
import winnow.client.WinnowException;
import winnow.v1.ExplainReply.Fate;
import winnow.v1.Failure;
import winnow.v1.UndoRequest;

/** An orphan that no undo can bring back is still offered a rescue that works. */
class RescuePageTest extends OperatorsPage {
  @Test
  void approvalsCountWhatGoesAndASubfolderOutlivesItsParent() throws IOException {
    long parent = folder(0, 101);
    long subfolder = folder(parent, 110);
    long shared = folder(parent, 301);
    client.update(it -> it.link(subfolder, shared));
    long home = folder(0, 1);
    client.operator().setSweepLimit(100);
    long inner = detach(parent, subfolder);
    long outer = detach(0, parent);
    client.operator().setGrace(Duration.ofSeconds(1));
    // A dialog in which the window ends asks again, and approves nothing.
    SharedCluster.await(
        "both windows have ended",
        () ->
            client.status().getSweepsList().stream().filter(it -> it.getDueInMs() == 0).count()
                == 2);

    ask("approve", outer);
    page.awaitText("effects", "can then be reclaimed at once");
    assertThat(page.textOf("effects"))
        .startsWith("101 objects")
        .contains("approved too: " + inner, "cut from objects that go: " + inner);
    confirm("The sweep is approved");
    page.click("#close");
    page.awaitText("trash", "with sweep " + inner);
    assertThat(client.status().getObjectsReclaimed()).isEqualTo(101);

    ask("approve", inner);
    page.awaitText("effects", "can then be reclaimed");
    assertThat(page.textOf("effects")).startsWith("411 objects");
    page.click("#close");

    ask("undo", inner);
    page.awaitText("effects", "New parent");
    page.resize(360, 740);
    page.photograph("link-360");
    page.assertFits();
    page.driver.executeScript("document.getElementById('new-parent').value = " + home);
    confirm("hangs from object " + home);

    assertThat(client.read(home).getRefsList()).containsExactly(subfolder);
    page.awaitText("trash", "Nothing here waits");
  }

  @Test
  void aFolderThatAUseKeepsPastItsCommitsWindowGoesBackToItsParent() {
    long parent = folder(0, 1);
    long folder = folder(parent, 5);
    outlastTheWindow(parent, folder);

    page.click("#trash [name=undo]");
    page.awaitText("effects", "cannot be undone");
    assertThat(page.textOf("dialog")).doesNotContain("restores the earlier body");
    page.click("#confirm");
    awaitDialog("as of TID");

    assertThat(client.read(parent).getRefsList()).containsExactly(folder);
  }

  @Test
  void anUndoOfLinksThatExpiresWhileItsDialogIsOpenGivesWayToALink() {
    long parent = folder(0, 1);
    long folder = folder(parent, 5);
    long commit = detach(parent, folder);
    client.update(it -> it.write(parent, List.of(), ByteString.copyFromUtf8("edited")));
    page.beforeFetch(
        "if (url.endsWith('/undo')) return Response.json({error: 'SNAPSHOT_TOO_OLD', message: 'too late'}, {status: 410});");

    ask("undo", commit);
    page.awaitText("confirm", "Put the references back");
    confirm("The commit cannot be undone: too late");
    confirm("hangs from object " + parent);

    assertThat(client.read(parent).getRefsList()).containsExactly(folder);
  }

  @Test
  void whereBodiesHoldIdsThePagePausesAndNamesWhatToLink() {
    long folder = folder(0, 5);
    client.declareBodiesHoldIds();
    outlastTheWindow(0, folder);

    page.click("#trash [name=undo]");
    page.awaitText("effects", "only it can link objects again");
    confirm("read object " + folder);

    assertThat(client.status().getPausesList()).hasSize(1);
  }

  @Test
  void anObjectThatWasNeverLinkedIsLinkedFromItsExplanation() {
    long upload = client.transact(it -> it.create(List.of(), ByteString.EMPTY)).value();
    page.type("object", Long.toString(upload));
    page.awaitText("explanation", "winnow relink " + upload + " --under 0");

    page.click("[name=link-object]");
    confirm("hangs from object 0");

    assertThat(client.explain(upload).getFate()).isEqualTo(Fate.REACHABLE);
  }

  @Test
  void anUndoOfARecursiveDeleteSaysWhatIsLeftAndThenLinksThat() {
    long folder = folder(0, 1);
    long subfolder = folder(folder, 3);
    long commit = detach(0, folder);
    detach(folder, subfolder);

    ask("undo", commit);
    page.awaitText("effects", "It links 1 object (" + folder + ") again");
    confirm("Still detached");
    assertThat(page.textOf("effects")).contains("with 2 more");
    page.click("#close");

    page.awaitText("trash", "3 3.0 KiB");
    ask("undo", commit);
    page.awaitText("confirm", "Link again");
    confirm("hangs from object");
    assertThat(client.explain(subfolder).getFate()).isEqualTo(Fate.REACHABLE);
  }

  @Test
  void anUploadsRowLinksItAndLeavesTheEditOfItsCommit() {
    long live = folder(0, 1);
    ByteString edited = ByteString.copyFromUtf8("edited");
    var upload =
        client.transact(
            it -> {
              it.write(live, List.of(), edited);
              return it.create(List.of(), ByteString.EMPTY);
            });

    ask("undo", upload.tid());
    page.click("#confirm");
    awaitDialog("as of TID");

    assertThat(client.read(live).getData()).isEqualTo(edited);
    assertThat(client.explain(upload.value()).getFate()).isEqualTo(Fate.REACHABLE);
  }

  /** Detaches the folder, and writes it until no undo of the detach is left. */
  private void outlastTheWindow(long parent, long folder) {
    long commit = detach(parent, folder);
    client.operator().setGrace(Duration.ofSeconds(5));
    List<Long> documents = client.read(folder).getRefsList();
    UndoRequest undo =
        UndoRequest.newBuilder()
            .setTid(commit)
            .setLinksOnly(!client.status().getBodiesHoldIds())
            .build();
    SharedCluster.await(
        "the undo is refused",
        () -> {
          client.update(it -> it.write(folder, documents, ByteString.EMPTY));
          return catchThrowable(() -> client.operator().planUndo(undo)) instanceof WinnowException e
              && e.error() == Failure.Error.SNAPSHOT_TOO_OLD;
        });
    client.operator().setGrace(Duration.ofMinutes(30));
  }
}
