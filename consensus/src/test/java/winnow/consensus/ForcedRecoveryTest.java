package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.consensus.restart.ForcedRecovery;
import winnow.platform.RealHost;
import winnow.platform.net.Address;
import winnow.runtime.Loop;

class ForcedRecoveryTest {
  private static final long ABOVE = 1_000_000;

  @TempDir Path root;

  @Test
  void theOnlyLogLeftBecomesTheLedgersAndEveryMemberKnowsTheEpoch() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stopAll();
      members.wipe(0);
      members.wipe(1);
      members.startAll();
      members.assertNoLeader();

      force(members);

      members.commit("in the new epoch");
      members.awaitAgreement();
      members.stopAll();
      members.startAll();
      members.awaitAgreement();
      assertThat(List.of(0, 1, 2)).allMatch(i -> members.node(i).consensus.epochAbove() == ABOVE);
    }
  }

  @Test
  void aMemberThatReturnsWithTheLostCommitsGivesThemUp() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stop(2);
      for (int i = 0; i < 20; i++) {
        members.commit("lost " + i);
      }
      members.cutEverywhere();
      recoverFromTheThirdMember(members);
      members.start(0);

      members.awaitAgreement();
    }
  }

  @Test
  void aMemberThatReturnsFromLaterTermsDoesNotUndoTheNewEpoch() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stop(2);
      for (int i = 0; i < 6; i++) {
        OpenLog log = members.node(members.leader()).consensus.log();
        log.fence(log.term() + 1);
        members.commit("lost " + i);
      }
      recoverFromTheThirdMember(members);
      members.awaitAgreement();

      members.stopAll();
      members.startAll();

      members.commit("with all three");
      members.awaitAgreement();
    }
  }

  @Test
  void forceIsRefusedWhereItIsNotNeededOrCannotHelp() throws IOException {
    try (Members members = Members.started(root, 3)) {
      assertThatThrownBy(() -> force(members)).hasMessageContaining("needs no force");

      members.stopAll();
      members.start(0);
      assertThatThrownBy(() -> force(members)).hasMessageContaining("a majority must");
    }
  }

  /** The first member is switched off, and the second has lost its disk. */
  private static void recoverFromTheThirdMember(Members members) throws IOException {
    members.stopAll();
    members.wipe(1);
    members.start(1);
    members.start(2);
    members.assertNoLeader();
    force(members);
    members.acknowledged.removeIf(entry -> entry.startsWith("lost"));
    members.commit("in the new epoch");
  }

  private static void force(Members members) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    List<Address> ledgers = members.addresses.stream().map(Address::parse).toList();
    try (RealHost operator =
        RealHost.visitor(members.secret, ledgers, 1, (_, e) -> done.completeExceptionally(e))) {
      Loop loop = operator.newLoop("operator");
      loop.spawn(
          () -> {
            ForcedRecovery.prepare(operator.network(loop), members.addresses).carryOut(ABOVE);
            done.complete(true);
          });
      done.join();
    }
  }
}
