package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.LedgerMembers;
import winnow.runtime.Unavailable;

/** The members change under real Ratis servers, and disks come back with old lists or none. */
class MemberChangeTest {
  @TempDir Path root;

  @Test
  void oneMemberBecomesFiveAndThenAnotherOne() throws IOException {
    try (Members members = Members.started(root, 1)) {
      members.add();
      members.commitMuch();
      members.cutEverywhere();
      for (int size = 3; size <= 5; size++) {
        members.add();
        members.commit("with " + size);
      }
      members.cutEverywhere();
      assertThat(members.node(4).copied).isTrue();
      members.stopAll();
      members.wipe(3);
      members.startAll();
      members.commit("after a restart of all");
      members.awaitAgreement();

      for (int member = 0; member < 4; member++) {
        members.remove(member);
        members.commit("without " + member);
      }
      members.stop(4);
      members.start(4, List.of(members.addresses.get(4)));
      members.commit("alone");
      members.awaitAgreement();
    }
  }

  @Test
  void aDiskFromWhenItsMemberWasAloneNeverLeads() throws IOException {
    try (Members members = Members.started(root, 1)) {
      members.stop(0);
      Members.Backup alone = members.backUp(0);
      members.start(0);
      members.add();
      members.add();
      members.commit("among three");
      members.awaitAgreement();
      members.stopAll();
      members.rollBack(alone);

      members.start(0);
      members.start(1);
      members.assertNoLeader();

      members.start(2);
      members.commit("after the rollback");
      members.awaitAgreement();
    }
  }

  /** Its first term is the one in which the others went on. After three, it would be ahead. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void oneThatHasLedUnheardGivesWayToTheOthers(int terms) throws IOException {
    try (Members members = Members.started(root, 1)) {
      List<String> itself = List.copyOf(members.addresses);
      members.stop(0);
      Members.Backup alone = members.backUp(0);
      members.start(0);
      for (int i = 0; i < 20; i++) {
        members.commit("alone " + i);
      }
      members.add();
      members.add();
      members.commit("among three");
      members.awaitAgreement();
      members.stopAll();
      members.rollBack(alone);
      for (int term = 0; term < terms; term++) {
        members.stopAll();
        members.start(0, itself);
        members.commit("astray " + term);
        members.acknowledged.removeLast();
      }

      members.startAll();

      members.await("its return", () -> members.node(0).entries().contains("among three"));
      members.commit("after the rollback");
      members.awaitAgreement();
    }
  }

  @Test
  void aMemberWithAnOldListVotesForOneThatItDoesNotList() throws IOException {
    try (Members members = Members.started(root, 1)) {
      members.stop(0);
      Members.Backup alone = members.backUp(0);
      members.start(0);
      members.add();
      members.commit("among two");
      members.awaitAgreement();
      members.stopAll();
      members.rollBack(alone);

      // Its folder contradicts its settings, and the member that could explain that starts late.
      members.start(0);
      members.assertNoLeader();
      members.assertNoLeader();
      members.start(1);

      members.commit("after the rollback");
      members.awaitAgreement();
    }
  }

  @Test
  void aDeadMemberIsRemovedButNotOneThatAMajorityNeeds() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stop(0);
      int leader = members.leader();
      List<String> withTheDead = List.of(members.addresses.get(0), members.addresses.get(leader));

      assertThatThrownBy(() -> members.change(leader, withTheDead)).hasMessageContaining("too few");

      members.remove(0);
      members.start(0);
      members.rejoin(0);
      members.commit("with the first again");
      members.stop(1);
      members.commit("by the first and the third");
      members.awaitAgreement();
    }
  }

  /** With one of four down, the change needs the one that leaves. The others then forget it. */
  @Test
  void aMemberThatIsBeingRemovedIsElectedIfOnlyItHasTheChange() throws IOException {
    try (Members members = Members.started(root, 4)) {
      members.stopAll();
      List<Members.Backup> before = List.of(members.backUp(0), members.backUp(1));
      members.startAll();
      members.awaitAgreement();
      members.stop(2);
      members.remove(3);
      members.stopAll();
      for (Members.Backup backup : before) {
        members.rollBack(backup);
      }

      members.startAll();

      members.commit("after the restart");
      members.awaitAgreement();
      assertThat(members.node(0).members().addresses()).hasSize(4);
      members.remove(3);
      members.commit("after the second attempt");
      members.awaitAgreement();
    }
  }

  /** The log has a founder's first address, under which it could neither stand nor be counted. */
  @Test
  void aFounderThatHasMovedIsRemovedUnderItsPresentAddress() throws IOException {
    try (Members members = Members.started(root, 4)) {
      members.stopAll();
      members.addresses.set(3, members.freeAddress());
      members.startAll();
      members.commit("after the move");
      members.awaitAgreement();
      members.stop(2);
      OpenLog leaving = members.node(3).consensus.log();

      members.remove(3);

      assertThat(leaving.members().everyone()).isEqualTo(members.addresses);
    }
  }

  /** It could otherwise have the longest log, and a list that does not let it stand. */
  @Test
  void aNewLeaderDoesNotSendTheEndOfARemovalToTheMemberThatLeaves() throws IOException {
    try (Members members = Members.started(root, 5)) {
      members.stop(0);
      members.stop(1);
      beginRemoval(members, 4);

      members.stopAll();
      // So it is not the one that wins.
      members.wipe(4);
      RatisConsensus leaving = members.start(4).consensus;
      members.await("its log", () -> catchThrowable(leaving::log) == null);
      members.startAll();
      members.commit("after the election");
      members.commit("and another");

      LedgerMembers told = leaving.log().members();
      assertThat(!told.isChanged() || told.seatOf(members.addresses.get(4)).isPresent())
          .as("%s still has the member", told)
          .isTrue();
    }
  }

  @Test
  void aNewLeaderTakesAChangeFromThreeToTwoBack() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stop(0);
      beginRemoval(members, 2);

      members.stopAll();
      // So it is not the one that wins.
      members.wipe(2);
      members.startAll();
      members.commit("after the election");

      assertThat(members.node(members.leader()).members().addresses()).hasSize(3);
    }
  }

  /**
   * A leader that is elected during a change begins with a sender for each member of both lists.
   */
  @Test
  void aLeaderAddsANodeThatItHasDroppedAtItsElection() throws IOException {
    try (Members members = Members.started(root, 4)) {
      // A founder would come back in another seat.
      members.add();
      members.commit("among five");
      members.awaitAgreement();
      members.stop(0);
      members.stop(1);
      beginRemoval(members, 4);
      members.stopAll();
      members.wipe(4);
      members.startAll();
      members.commit("after the election");
      assertThat(members.node(members.leader()).members().addresses()).hasSize(4);

      members.rejoin(4);

      members.commit("with the fifth again");
      members.awaitAgreement();
    }
  }

  /** Those that are down are needed to commit it, so the change stays open in the leader's log. */
  private static void beginRemoval(Members members, int leaving) {
    LedgerMembers listed = members.node(leaving).members();
    LedgerMembers from = listed.isChanged() ? listed : LedgerMembers.founding(members.addresses);
    String address = members.addresses.get(leaving);
    var staying = from.seats().stream().filter(it -> !it.address().equals(address)).toList();
    members.await(
        "the beginning of the change",
        () -> {
          members
              .anyLeader()
              .ifPresent(
                  leader -> {
                    if (leader == leaving) {
                      members.node(leader).consensus.log().handOver();
                    } else {
                      var _ =
                          members
                              .node(leader)
                              .consensus
                              .log()
                              .appends()
                              .reconfigure(
                                  from, new LedgerMembers(from.version() + 1, staying, List.of()));
                    }
                  });
          // Whichever of them wins the next election must have the change.
          return IntStream.range(0, members.addresses.size())
              .filter(it -> it != leaving)
              .mapToObj(members::node)
              .filter(Objects::nonNull)
              .map(node -> node.consensus.log())
              .allMatch(log -> log.members().isChanging() && log.durable().equals(log.last()));
        });
  }

  @Test
  void aMemberIsNotAddedAgainUnderAnotherName() throws IOException {
    try (Members members = Members.started(root, 3)) {
      Node leader = members.node(members.leader());
      List<String> wanted = new ArrayList<>(members.addresses);
      String follower = members.addresses.get(members.follower());
      wanted.add(follower.replace("127.0.0.1", "localhost"));

      members.await(
          "the refusal",
          () -> {
            var outcome = new CompletableFuture<Throwable>();
            leader.loop.spawn(
                () ->
                    outcome.complete(catchThrowable(() -> leader.consensus.checkMembers(wanted))));
            assertThat(outcome.join()).isInstanceOf(Unavailable.class);
            return outcome.join().getMessage().contains("address is " + follower);
          });
    }
  }

  @Test
  void aBareMajorityOutlivesCleanRestarts() throws IOException {
    try (Members members = Members.started(root, 5)) {
      members.stop(3);
      members.stop(4);

      for (int member = 0; member < 3; member++) {
        members.commit("before the restart of " + member);
        members.awaitAgreement();
        members.retire(member);
        members.start(member);
      }

      members.commit("after all");
      members.awaitAgreement();
    }
  }
}
