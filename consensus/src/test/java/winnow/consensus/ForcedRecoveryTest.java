package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.consensus.restart.ForcedRecovery;
import winnow.runtime.Network;

class ForcedRecoveryTest {
  private static final long ABOVE = 1_000_000;

  @TempDir Path root;
  private final ThreadLoop operator = new ThreadLoop();

  @AfterEach
  void stopTheOperator() {
    operator.stop();
  }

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
      members.stopAll();
      members.wipe(1);
      members.start(1);
      members.start(2);
      members.assertNoLeader();

      force(members);
      members.acknowledged.removeIf(entry -> entry.startsWith("lost"));
      members.commit("in the new epoch");
      members.start(0);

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

  private void force(Members members) {
    Network network = members.wires.network("operator", operator);
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    operator.spawn(
        () -> {
          try {
            ForcedRecovery.prepare(network, members.addresses).carryOut(ABOVE);
            done.complete(true);
          } catch (RuntimeException e) {
            done.completeExceptionally(e);
          }
        });
    done.join();
  }
}
