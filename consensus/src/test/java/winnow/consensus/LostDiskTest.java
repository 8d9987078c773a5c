package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The restart rule on real Ratis servers. */
class LostDiskTest {
  @TempDir Path root;

  @Test
  void aWipedFollowerIsRefilledByTheSameLeader() throws IOException {
    try (Members members = Members.started(root, 3)) {
      int follower = members.follower();
      members.stop(follower);
      members.wipe(follower);

      Node refilled = members.start(follower);

      members.awaitAgreement();
      assertThat(refilled.copied).isFalse();
    }
  }

  @Test
  void aWipedFollowerBehindTheCutCopiesTheStateAndCanThenLead() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.commitMuch();
      members.cutEverywhere();
      int follower = members.follower();
      members.stop(follower);
      members.wipe(follower);

      Node refilled = members.start(follower);
      members.commit("meanwhile");
      members.awaitAgreement();

      assertThat(refilled.copied).isTrue();
      members.stop(members.leader());
      members.commit("on its vote and its acknowledgement");
      members.awaitAgreement();
    }
  }

  @Test
  void aRolledBackFollowerIsRefilled() throws IOException {
    try (Members members = Members.started(root, 3)) {
      int follower = members.follower();
      members.stop(follower);
      Members.Backup old = members.backUp(follower);
      members.start(follower);
      members.commit("forgotten");
      members.awaitAgreement();

      members.stop(follower);
      members.rollBack(old);
      members.start(follower);

      members.awaitAgreement();
    }
  }

  @Test
  void aMemberThatForgotACommitDoesNotElectOneThatNeverHadIt() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stopAll();
      Members.Backup old = members.backUp(1);
      members.startAll();
      members.commit("on all three");
      members.awaitAgreement();
      members.stop(2);
      members.commit("on 0 and 1 only");
      members.stopAll();
      members.rollBack(old);

      members.start(1);
      members.start(2);
      members.assertNoLeader();

      members.start(0);
      members.awaitAgreement();
    }
  }

  @Test
  void fiveRestartWithOneWipedAndOneMissing() throws IOException {
    try (Members members = Members.started(root, 5)) {
      stopAfterACommitOnTheFirstThree(members);
      members.wipe(1);

      List.of(1, 3, 4).forEach(members::start);
      members.assertNoLeader();

      members.start(2);
      members.awaitAgreement();
    }
  }

  @Test
  void withTwoOfFiveWipedAllFiveMustCompare() throws IOException {
    try (Members members = Members.started(root, 5)) {
      stopAfterACommitOnTheFirstThree(members);
      members.wipe(1);
      members.wipe(2);

      List.of(1, 2, 3, 4).forEach(members::start);
      members.assertNoLeader();

      members.start(0);
      members.awaitAgreement();
    }
  }

  @Test
  void theWholeClusterRestartsOnCutLogsWithOneWiped() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.commitMuch();
      members.cutEverywhere();
      members.commit("after the cut");
      members.stopAll();
      members.wipe(0);

      members.startAll();

      members.commit("after the restart");
      members.awaitAgreement();
    }
  }

  private static void stopAfterACommitOnTheFirstThree(Members members) throws IOException {
    members.stop(3);
    members.stop(4);
    members.commit("on 0, 1 and 2 only");
    members.stopAll();
  }
}
