package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.consensus.restart.ForcedRecovery;
import winnow.platform.RealHost;
import winnow.platform.net.Address;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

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

      insist(members);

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
      assertThatThrownBy(() -> insist(members)).hasMessageContaining("needs no force");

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
    insist(members);
    members.acknowledged.removeIf(entry -> entry.startsWith("lost"));
    members.commit("in the new epoch");
  }

  /** Runs it again while a member is too slow to answer, as the operator is told to. */
  private static void insist(Members members) {
    boolean[] mayHaveWorked = {false};
    members.await(
        "the members' answers",
        () -> {
          try {
            force(members);
            return true;
          } catch (CompletionException e) {
            if (e.getCause() instanceof Unavailable) {
              mayHaveWorked[0] = true;
            } else if (mayHaveWorked[0] && e.toString().contains("needs no force")) {
              return true;
            } else if (!e.toString().contains("a majority must")) {
              throw e;
            }
            return false;
          }
        });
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
