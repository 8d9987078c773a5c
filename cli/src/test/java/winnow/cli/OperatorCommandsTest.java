package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cli.SharedCluster.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import winnow.cli.SharedCluster.Output;
import winnow.v1.StoredObject;

@ExtendWith(SharedCluster.Resolver.class)
class OperatorCommandsTest {
  private final SharedCluster cluster;

  OperatorCommandsTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @AfterEach
  void restoreTheWindow() {
    succeeds("grace", "10m");
    succeeds("sweep", "limit", "default");
  }

  @Test
  void anAccidentalDetachIsFoundAndUndone() {
    long folder = cluster.publish();
    long document = cluster.client.read(folder).getRefs(0);
    long detach = cluster.detach(folder);

    assertThat(completePreview("--last", "1m"))
        .containsPattern(folder + " +2 +5 B +(9|10) min.* " + detach + " +0");
    assertThat(succeeds("explain", document))
        .contains(
            "is detached", "Commit " + detach, "grace window", "relink " + folder + " --under 0");

    Output underItself = cluster.winnow("relink", folder, "--under", document);
    assertThat(underItself.exitCode()).isOne();
    assertThat(underItself.err()).contains("STILL DETACHED");

    succeeds("relink", folder, "--under", 0);
    succeeds("relink", folder, "--under", 0);

    assertThat(cluster.client.read(0).getRefsList()).containsOnlyOnce(folder);
    assertThat(succeeds("explain", document)).contains("root -> " + folder + " -> " + document);
  }

  @Test
  void anApprovalSaysWhatItStrandsAndExplainThenAdvisesOnlyWhatWorks() {
    long parent = cluster.publish();
    long subfolder = cluster.publish();
    cluster.client.update(
        it -> {
          it.unlink(0, subfolder);
          it.link(parent, subfolder);
        });
    succeeds("sweep", "limit", 1);
    long inner = cluster.client.update(it -> it.unlink(parent, subfolder));
    long outer = cluster.detach(parent);
    await(
        "both await approval",
        () -> cluster.winnow("sweep", "approve", outer, "--dry-run").out().contains("" + inner));

    assertThat(succeeds("sweep", "approve", outer, "--dry-run"))
        .contains("2 objects", "NOT UNDONE");
    succeeds("sweep", "approve", outer);
    succeeds("grace", "1s", "--yes");
    awaitReclaimed(parent);

    assertThat(cluster.winnow("undo", inner).err()).contains("'winnow explain TOP'");
    assertThat(succeeds("explain", subfolder))
        .contains("relink --commit " + inner + " --under 0")
        .doesNotContain("winnow undo");
    succeeds("relink", "--commit", inner, "--under", 0);
    assertThat(succeeds("explain", subfolder)).contains("is reachable");
  }

  @Test
  void relinkTakesAllTheTopsOfACommit() {
    long folder = cluster.publish();
    long other = cluster.publish();
    long tid =
        cluster.client.update(
            it -> {
              it.unlink(0, folder);
              it.unlink(0, other);
            });

    succeeds("relink", "--commit", tid, "--under", 0);

    assertThat(cluster.client.read(0).getRefsList()).contains(folder, other);
    assertThat(cluster.winnow("relink", folder, "--commit", tid, "--under", 0).exitCode())
        .isEqualTo(2);
  }

  @Test
  void undoGivesBackTheBodyAndOrderOrElseTheLinks() {
    long folder = cluster.publish();
    StoredObject before = cluster.client.read(folder);
    long document = before.getRefs(0);
    long emptied =
        cluster.client.update(it -> it.write(folder, List.of(), ByteString.copyFromUtf8("empty")));

    assertThat(succeeds("undo", emptied)).contains("is undone", "1 object");
    assertThat(cluster.client.read(folder).getData()).isEqualTo(before.getData());
    assertThat(cluster.client.read(folder).getRefsList()).containsExactly(document);

    long again = cluster.client.update(it -> it.unlink(folder, document));
    cluster.client.update(it -> it.write(folder, List.of(), ByteString.copyFromUtf8("edited")));
    Output refused = cluster.winnow("undo", again);
    assertThat(refused.exitCode()).isOne();
    assertThat(refused.err()).contains("written again: " + folder, "--links-only");
    assertThat(cluster.post("undo", "{\"tid\": %d, \"linksOnly\": true}".formatted(again)))
        .contains("needs a ticket");

    long detach = cluster.detach(folder);
    Output belowADetach = cluster.winnow("undo", again, "--links-only");
    assertThat(belowADetach.exitCode()).isOne();
    assertThat(belowADetach.err()).contains("STILL DETACHED", String.valueOf(detach));

    succeeds("undo", detach);
    assertThat(cluster.client.read(folder).getData().toStringUtf8()).isEqualTo("edited");
    assertThat(succeeds("explain", document)).contains("root -> " + folder + " -> " + document);
  }

  @Test
  void aRelinkFailsIfAnyOfItsObjectsStaysDetached() {
    long shared = cluster.publish();
    long orphan = cluster.publish();
    long archive = cluster.publish();
    cluster.detach(orphan);
    cluster.detach(archive);

    Output output = cluster.winnow("relink", shared, orphan, "--under", archive);

    assertThat(output.exitCode()).isOne();
    assertThat(output.err()).contains("STILL DETACHED", "Object " + orphan);
    succeeds("relink", archive, "--under", 0);
    succeeds("relink", shared, orphan, "--under", archive);
  }

  @Test
  void anUndoThatIsRunAgainGetsTheSameVerdict() {
    long folder = cluster.publish();
    long document = cluster.client.read(folder).getRefs(0);
    long inner = cluster.client.update(it -> it.unlink(folder, document));
    long outer = cluster.detach(folder);

    for (int run = 0; run < 2; run++) {
      Output output = cluster.winnow("undo", inner, "--links-only");
      assertThat(output.exitCode()).isOne();
      assertThat(output.err()).contains("STILL DETACHED", String.valueOf(outer));
    }
    succeeds("undo", outer);
    succeeds("undo", inner, "--links-only");
  }

  @Test
  void anUndoOfARecursiveDeleteFailsUntilAllOfItIsBack() {
    long folder = cluster.publish();
    long document = cluster.client.read(folder).getRefs(0);
    long outer = cluster.detach(folder);
    long inner = cluster.client.update(it -> it.unlink(folder, document));

    Output output = cluster.winnow("undo", outer);

    assertThat(output.exitCode()).isOne();
    assertThat(output.err()).contains("STILL DETACHED", "Object " + document);
    succeeds("undo", inner);
    succeeds("undo", outer, "--links-only");
  }

  @Test
  void anUndoGoesPastLaterWorkOnlyIfAsked() {
    long folder = cluster.publish();
    long document = cluster.client.read(folder).getRefs(0);
    long moved = cluster.publish();
    long tid = cluster.client.update(it -> it.write(folder, List.of(moved), ByteString.EMPTY));
    cluster.detach(moved);

    Output cutting = cluster.winnow("undo", tid);
    assertThat(cutting.exitCode()).isOne();
    assertThat(cutting.err()).contains(String.valueOf(moved), "--links-only", "--may-detach");
    succeeds("undo", tid, "--may-detach");
    assertThat(cluster.client.read(folder).getRefsList()).containsExactly(document);

    cluster.client.update(it -> it.write(folder, List.of(moved), ByteString.EMPTY));
    Output reverting = cluster.winnow("undo", tid, "--links-only");
    assertThat(reverting.exitCode()).isOne();
    assertThat(reverting.err()).contains(String.valueOf(document), "--skip-conflicts");
    Output skipping = cluster.winnow("undo", tid, "--links-only", "--skip-conflicts");
    assertThat(skipping.exitCode()).isZero();
    assertThat(skipping.err()).contains("NOT PUT BACK", String.valueOf(document));
    assertThat(cluster.client.read(folder).getRefsList()).containsExactly(moved);
    cluster.client.operator().relink(document, folder);
  }

  @Test
  void anUndoMayDetachWhatTheCommitHadLinked() {
    long folder = cluster.publish();
    cluster.detach(folder);
    long linked =
        cluster.client.update(
            it -> {
              it.link(0, folder);
              it.link(folder, folder);
            });

    succeeds("undo", linked);

    assertThat(cluster.client.read(0).getRefsList()).doesNotContain(folder);
    succeeds("relink", folder, "--under", 0);
  }

  @Test
  void theAdviceForTheEndOfALongChainNamesItsFirstLink() {
    long folder = cluster.publish();
    long[] chain = new long[1_200];
    cluster.client.update(
        transaction -> {
          for (int link = chain.length - 1; link >= 0; link--) {
            chain[link] =
                transaction.create(
                    link == chain.length - 1 ? List.of() : List.of(chain[link + 1]),
                    ByteString.EMPTY);
          }
          transaction.link(folder, chain[0]);
        });
    long tid = cluster.client.update(transaction -> transaction.unlink(folder, chain[0]));

    assertThat(succeeds("explain", chain[1_199]))
        .contains("relink " + chain[0] + " --under " + folder, "(200 more)", "undo " + tid);
  }

  @Test
  void aPreviewFindsADetachBehindManySmallOrphans() {
    long folder = cluster.publish();
    cluster.client.update(
        transaction ->
            IntStream.range(0, 60_000)
                .forEach(_ -> transaction.create(List.of(), ByteString.EMPTY)));
    cluster.detach(folder);

    await(
        "the judge has counted both commits",
        () -> {
          String listed = succeeds("preview");
          assertThat(listed).containsPattern("INCOMPLETE|" + folder + " +2 +5 B");
          return !listed.contains("INCOMPLETE");
        });

    succeeds("grace", "1s", "--yes");
    awaitReclaimed(folder);
  }

  @Test
  void aHoldAndThenAPauseKeepAnOrphanPastItsWindow() {
    long folder = cluster.publish();
    succeeds("hold", "add", "backup", "--for", "2h");
    succeeds("grace", "1s", "--yes");
    long detach = cluster.detach(folder);

    assertThat(succeeds("hold", "list")).contains("backup");
    assertThat(succeeds("status")).contains("suspended", "backup");
    assertThat(succeeds("explain", folder)).contains("The hold 'backup' keeps it");

    succeeds("pause", "--reason", "looking");
    assertThat(cluster.winnow("hold", "release", "bakup").err()).contains("no hold is named");
    succeeds("hold", "release", "backup");
    await("only the pause keeps it", () -> succeeds("explain", folder).contains("only the pause"));
    assertThat(succeeds("status")).contains("suspended", "paused: looking");
    assertThat(completePreview()).containsPattern(folder + " +2 +5 B +now");

    succeeds("resume");
    awaitReclaimed(folder);
    assertThat(succeeds("explain", folder)).contains("was reclaimed at", "Commit " + detach);
    assertThat(cluster.winnow("relink", folder, "--under", 0).err()).contains("DANGLING_REFERENCE");
  }

  @Test
  void aShorterWindowAsksBeforeItBringsOrphansForward() {
    long folder = cluster.publish();
    cluster.detach(folder);
    completePreview();

    Output unasked = cluster.winnow("grace", "1s");

    assertThat(unasked.exitCode()).isOne();
    assertThat(unasked.err()).contains("objects", "sooner", "--yes");
    assertThat(cluster.client.status().getGraceMs()).isEqualTo(600_000);
    succeeds("relink", folder, "--under", 0);
  }

  @Test
  void everyOrderPrintsItsTidAsJson() {
    for (String order :
        List.of("pause", "resume", "hold add job", "hold release job", "grace 20m")) {
      assertThat(succeeds((Object[]) (order + " --json").split(" ", -1)))
          .matches("\\{\"tid\":\"[1-9]\\d+\"}\\s+");
    }
    succeeds("grace", "10m", "--yes");
  }

  @Test
  void aLateAttemptOfARelinkDoesNotUndoANewerDetach() {
    long folder = cluster.publish();
    cluster.detach(folder);
    String ticket = cluster.post("ticket", "{}").replaceAll("(?s).*\"(\\w{32})\".*", "$1");
    String relink = "{\"id\": %d, \"under\": 0, \"ticket\": \"%s\"}".formatted(folder, ticket);
    String reply = cluster.post("relink", relink);
    assertThat(cluster.client.read(0).getRefsList()).contains(folder);
    assertThat(cluster.post("relink", relink)).isEqualTo(reply);

    cluster.detach(folder);

    assertThat(cluster.post("relink", relink)).isEqualTo(reply);
    assertThat(cluster.client.read(0).getRefsList()).doesNotContain(folder);
  }

  @Test
  void aRelinkWithATicketFromTheFutureIsRefused() {
    long folder = cluster.publish();
    cluster.detach(folder);
    String relink =
        "{\"id\": %d, \"under\": 0, \"ticket\": \"%s\"}".formatted(folder, "7".repeat(32));

    assertThat(cluster.post("relink", relink)).contains("not of this database");

    assertThat(cluster.client.read(0).getRefsList()).doesNotContain(folder);
    succeeds("relink", folder, "--under", 0);
  }

  @Test
  void eachPauseIsEndedByItself() {
    long job = cluster.client.operator().pause("a job");
    succeeds("pause", "--reason", "looking");

    assertThat(cluster.winnow("resume").err()).contains(job + " (a job)", "looking");
    assertThat(cluster.winnow("resume", job + 1).err()).contains("no pause has the id");
    assertThat(cluster.winnow("resume", 0).err()).contains("no pause has the id");
    assertThat(succeeds("resume", job)).contains("still paused: looking");
    assertThat(succeeds("resume")).contains("goes on");
  }

  @Test
  void aSweepPastTheLimitWaitsForApproval() {
    long folder = cluster.publish();
    succeeds("sweep", "limit", 1);
    succeeds("grace", "1s", "--yes");
    cluster.detach(folder);

    await("a sweep asks for approval", () -> succeeds("status").contains("winnow sweep approve"));
    assertThat(cluster.client.read(folder).getState()).isEqualTo(StoredObject.State.PRESENT);
    await("explain says so", () -> succeeds("explain", folder).contains("awaits approval"));

    await(
        "the approved sweeps take the folder",
        () -> {
          for (var sweep : cluster.client.status().getSweepsList()) {
            cluster.winnow("sweep", "approve", sweep.getId());
          }
          return cluster.client.read(folder).getState() == StoredObject.State.RECLAIMED;
        });
    succeeds("sweep", "limit", 500_000_000);
  }

  @Test
  void drainReturnsOnceTheNodeIsEmpty() throws IOException {
    long folder = cluster.publish();

    assertThat(succeeds("drain", "store-4")).contains("can be stopped");

    assertThat(cluster.client.status().getNodesList())
        .noneMatch(node -> node.getName().equals("store-4") && node.getCopies() > 0);
    assertThat(cluster.client.read(folder).getRefsCount()).isOne();
    assertThat(cluster.winnow("drain", "store-9").err()).contains("store-9");
    assertThat(json("audit").get("danglingReferences").asText()).isEqualTo("0");
  }

  @Test
  void jsonHasEveryDocumentedFieldEvenWhenItIsZero() throws IOException {
    assertThat(json("status").fieldNames())
        .toIterable()
        .contains(
            "tid",
            "analysedTid",
            "graceMs",
            "analysisLagMs",
            "reclaimLagMs",
            "objectsReclaimed",
            "bytesReclaimed",
            "healthy");
    assertThat(json("audit").fieldNames())
        .toIterable()
        .contains("reachable", "missedOrphans", "danglingReferences", "indexMismatches");
  }

  @Test
  void usersTextCannotDriveTheTerminal() {
    String name = "a\033[2J\u009b1m\u202e\n#";
    String printed =
        succeeds("hold", "add", name)
            + succeeds("status")
            + succeeds("status", "--json")
            + succeeds("hold", "release", name)
            + cluster.winnow("hold", "release", name).err();

    assertThat(printed).contains("a\\u001b[2J").doesNotContain("\033", "\u009b", "\u202e", "\n#");
  }

  @Test
  void anApplicationsTokenMayLookButNotPause() {
    String url = cluster.file.gateways().getFirst();
    String token = cluster.file.applicationToken();

    assertThat(SharedCluster.command("status", "--url", url, "--token", token).exitCode()).isZero();
    Output pause = SharedCluster.command("pause", "--url", url, "--token", token);
    assertThat(pause.exitCode()).isOne();
    assertThat(pause.err()).contains("needs the operator's token");
    assertThat(SharedCluster.command("status").err()).contains("--dir");
  }

  @Test
  void aNewcomersFirstGuessesAreAnswered() {
    assertThat(cluster.winnow("hold").err()).contains("add", "list", "release");
    assertThat(SharedCluster.command().err()).contains("Commands:", "explain");
    assertThat(SharedCluster.command("--version").out()).startsWith("winnow ");
    assertThat(cluster.winnow("explain", -5).err()).contains("'-5' is not a whole number from 0");
    assertThat(SharedCluster.command("status", "--url", "127.0.0.1:1", "--token", "x").err())
        .contains("http://HOST:PORT");
  }

  /** A preview waits only briefly for the judge. */
  private String completePreview(Object... options) {
    String[] listed = {""};
    await(
        "the preview is complete",
        () -> {
          listed[0] = succeeds(ObjectArrays.concat("preview", options));
          return !listed[0].contains("INCOMPLETE");
        });
    return listed[0];
  }

  private void awaitReclaimed(long id) {
    await(
        "it is reclaimed",
        () -> cluster.client.read(id).getState() == StoredObject.State.RECLAIMED);
  }

  private JsonNode json(String command) throws IOException {
    return new ObjectMapper().readTree(succeeds(command, "--json"));
  }

  private String succeeds(Object... words) {
    Output output = cluster.winnow(words);
    assertThat(output.exitCode()).as("%s", output).isZero();
    return output.out();
  }
}
