package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cli.SharedCluster.await;
import static winnow.cli.SharedCluster.command;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Backup;
import winnow.cli.SharedCluster.Output;
import winnow.client.WinnowClient;
import winnow.ledger.CommitCalls;
import winnow.ledger.StandbyCalls;
import winnow.model.IdSet;
import winnow.model.Standby;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord.Followed;
import winnow.model.log.Replayed;
import winnow.model.log.RequestKey;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.server.local.ClusterFile;
import winnow.testkit.TestCluster;
import winnow.v1.StatusReply;
import winnow.v1.StoredObject.State;

/** A standby's own rules. {@link BucketBackupTest} follows one through kills, under load. */
class StandbyTest extends BackedUpCluster {
  private TestCluster standby;

  @BeforeEach
  void startTheStandby() {
    standby = TestCluster.throwaway(scratch, TestCluster.smallest().grace(GRACE).partitions(3));
  }

  @AfterEach
  void stopTheStandby() {
    standby.close();
  }

  @Test
  void itTakesNothingButThePrimarysChangesUntilItIsPromoted() {
    assertThat(onStandby("promote").err()).contains("is not a standby");
    client.operator().setGrace(LONG_GRACE);
    long kept = child(0, "a first body");
    long deleted = child(0, "a deleted body");
    long orphan;
    long written;
    CompletableFuture<Output> follower;
    try (DirectClient visit = live.visit();
        Backup backup = new Backup(visit, folder, Backup.Retention.STANDARD, _ -> {})) {
      following = Optional.of(backup);
      catchUp(backup);
      follower = follow();
      await("it is a standby", () -> status().getStandbyTid() != 0);
      rewrite(kept, "a second body");
      awaitFollowed(rewrite(deleted, "a deleted body again"));
      await("the stores have it", () -> standbyHolds("a deleted body again"));
      requireRefusals();

      standby.client().operator().pause("to look");
      written = rewrite(kept, "a third body");
      client.update(tx -> tx.unlink(0, deleted));
      awaitReclaimed(deleted);
      await(
          "it says why it waits",
          () -> status().getBlockersList().toString().contains("a pause or a hold"));
      assertThat(status().getObjectsReclaimed()).isZero();
      standby.client().operator().resume();
      await(
          "it erases what the primary did",
          () ->
              Stream.of("a deleted body", "a first body", "a second body")
                  .noneMatch(this::standbyHolds));

      client.operator().pause("so that an orphan stays");
      client.operator().setSweepLimit(1_234);
      orphan = child(0, "an orphan");
      long detach = client.update(tx -> tx.unlink(0, orphan));
      awaitFollowed(detach);
      long followedAt = status().getTid();
      await("its own window has passed", () -> hasLeftTheWindow(followedAt));
      standby.awaitHealthy();
      assertThat(status().getObjectsReclaimed()).isOne();
      assertThat(onStandby("promote", "--at-least", detach + 1, "--timeout", "1s").err())
          .contains("only reached TID " + detach);
      assertThat(onStandby("promote", "--timeout", "2m").out()).contains("TID " + detach);
    }

    assertThat(follower.join().out()).contains("has been promoted");
    WinnowClient promoted = standby.client();
    long fresh = promoted.transact(tx -> tx.create(List.of(kept), text("new"))).value();
    assertThat(fresh).isGreaterThan(client.allocate(1));
    assertThat(promoted.read(kept).getData()).isEqualTo(text("a third body"));
    assertThat(promoted.read(kept).getOriginalVersion()).isEqualTo(written);
    assertThat(promoted.read(deleted).getState()).isEqualTo(State.RECLAIMED);
    assertThat(promoted.read(orphan).getState()).isEqualTo(State.PRESENT);
    assertThat(status().getPauseReason()).contains("promoted");
    assertThat(status().getGraceMs()).isEqualTo(LONG_GRACE.toMillis());
    assertThat(status().getSweepLimit()).isEqualTo(1_234);
    assertThat(status().getStandbyTid()).isZero();

    standby.awaitHealthy();
    assertThat(onStandby("audit").exitCode()).isZero();
    promoted.operator().setGrace(GRACE);
    promoted.operator().resume();
    assertThat(onStandby("promote").out()).contains("promoted already").doesNotContain("paused");
    await("it reclaims by itself", () -> promoted.read(orphan).getState() == State.RECLAIMED);
  }

  @Test
  void oneFollowerWritesAtATimeAndHalfAStepIsNeverPromoted() {
    long id = child(0, "a body");
    backUpOnce();
    CompletableFuture<Output> first = follow();
    await("it is a standby", () -> status().getStandbyTid() != 0);
    await("it has caught up", () -> lastStep().standby().rounds() > 0);

    try (DirectClient visit = standby.visit()) {
      Standby whole = visit.askLedger(new StandbyCalls.Claim(7)).last().getFirst().standby();
      assertThat(first.join().err()).contains("another follower has taken over");
      long tid = whole.place().through();
      // A follower that waits for a slow file looks just like this one, which takes no step.
      assertThat(onStandby("promote", "--timeout", "7s").err())
          .contains("was not promoted", "--at-least " + tid);
      var half =
          new Replayed(List.of(new Replayed.Version(id, new long[0], new byte[0], tid + 1, true)));
      var step =
          new StandbyCalls.Step(
              new Followed(7, 1, whole.at(whole.place().aheadTo(tid + 1))), half, new IdSet());
      assertThat(visit.askLedger(step)).isInstanceOf(StandbyCalls.Done.class);
      assertThat(visit.askLedger(new StandbyCalls.Promote()))
          .isInstanceOf(StandbyCalls.NotNow.class);

      long later = rewrite(id, "a later body");
      backUpOnce();
      CompletableFuture<Output> second = follow();
      assertThat(onStandby("promote", "--at-least", later, "--timeout", "2m").err()).isEmpty();
      assertThat(second.join().exitCode()).isZero();
      assertThat(visit.askLedger(step)).isInstanceOf(StandbyCalls.Refused.class);
    }
    assertThat(standby.client().read(id).getData()).isEqualTo(text("a later body"));
  }

  @Test
  void aCommandThatIsGivenACopyOfAFolderLeavesTheOriginalAlone() throws IOException {
    Path copy =
        Files.createDirectory(
            scratch.resolve("copy"),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    for (String name : List.of("cluster.json", "layout.json", "secret.json")) {
      Files.copy(dir().resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Path file = scratch.resolve("export");

    assertThat(command("export", "--dir", copy, file).err()).contains("no ledger node of " + copy);
    assertThat(file).doesNotExist();
    assertThatThrownBy(() -> DirectClient.local(copy)).hasMessageContaining("no ledger node of");
  }

  private void requireRefusals() {
    var access = standby.access();
    try (WinnowClient hasty =
        WinnowClient.builder(access.gateways(), access.token())
            .timeout(Duration.ofSeconds(3))
            .connect()) {
      assertThatThrownBy(() -> hasty.read(0)).hasMessageContaining("UNAVAILABLE");
    }
    String leader = ClusterFile.read(standby.local().dir()).ledgers().getFirst().toString();
    long[] none = {};
    var commit = new Commit(new RequestKey(1, 1, 1), List.of());
    try (DirectClient visit = standby.visit()) {
      LedgerCalls.Newest newest = visit.askLedger(new LedgerCalls.GetNewest());
      var proposal =
          new CommitCalls.Propose(
              commit, newest.position(), newest.term(), none, none, none, false);
      for (Request<?> call : List.of(proposal, new CommitCalls.Allocate(1))) {
        assertThatThrownBy(() -> visit.call(it -> it.network().call(leader, call, 60_000).await()))
            .hasMessageContaining("is a standby");
      }
    }
    assertThat(onStandby("restore", "--from", folder).err()).contains("give --follow");
    assertThat(onStandby("export", scratch.resolve("export")).err()).contains("is a standby");
    for (String order : List.of("rebuild", "audit", "preview", "explain 0")) {
      assertThat(onStandby((Object[]) order.split(" ")).err()).as(order).contains("has no index");
    }
  }

  private CompletableFuture<Output> follow() {
    return CompletableFuture.supplyAsync(
        () -> onStandby("restore", "--follow", "--from", folder), Thread::startVirtualThread);
  }

  private Followed lastStep() {
    try (DirectClient visit = standby.visit()) {
      return visit.askLedger(new StandbyCalls.Get()).last().getFirst();
    }
  }

  private boolean hasLeftTheWindow(long tid) {
    try (DirectClient visit = standby.visit()) {
      return visit.askLedger(new LedgerCalls.GetNewest()).oldestSnapshot() >= tid;
    }
  }

  private void awaitFollowed(long tid) {
    await("the standby has TID " + tid, () -> status().getStandbyTid() >= tid);
  }

  private StatusReply status() {
    return standby.client().status();
  }

  private Output onStandby(Object... words) {
    return command(
        Stream.concat(Stream.of(words), Stream.of("--dir", standby.local().dir())).toArray());
  }

  /** Of all its nodes' files. One that goes while it is read counts as holding it. */
  private boolean standbyHolds(String body) {
    try (Stream<Path> files = Files.walk(standby.local().dir())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(body)) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException _) {
      return true;
    }
  }
}
