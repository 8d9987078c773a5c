package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator gives members lists that differ, or that name a member of another database. */
class WrongListTest {
  @TempDir Path root;

  @Test
  void aMemberRefusesAnotherNumberOfMembersOrAnotherPlace() throws IOException {
    try (Members members = Members.started(root, 3)) {
      List<String> all = members.addresses;
      for (List<String> wrong : List.of(List.of(all.get(2)), all.reversed())) {
        members.stop(2);
        Node node = members.start(2, wrong);

        Members.waitUntil("a verdict", () -> node.failure.isDone() || node.proven());
        assertThat(node.failure).isDone();
        assertThat(node.failure.join()).hasMessageContaining("the folder of member 3 of 3");
      }

      members.stop(2);
      members.start(2);
      members.commit("with the right list");
      members.awaitAgreement();
    }
  }

  @Test
  void aMemberOfAnotherDatabaseTakesNoEntriesAndGivesNoVotes() throws IOException {
    try (Members members = Members.started(root, 3)) {
      int stranger = members.follower();
      List.of(0, 1, 2).forEach(member -> members.node(member).join(member == stranger ? 2 : 1));

      members.commit("for the two");
      members.stop(members.leader());

      members.assertNoLeader();
      assertThat(members.node(stranger).entries()).containsExactly("first");
    }
  }

  /** As after a power cut in a new database's first second. */
  @Test
  void aMemberThatHasSavedNothingShowsItsDatabaseByItsLog() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.node(0).saveAndCut(-1);
      members.stopAll();
      members.wipe(2);

      members.startAll();

      members.commit("second");
      members.awaitAgreement();
    }
  }

  @Test
  void anEmptyMemberIsNotAdmittedOnTheWordOfAnotherDatabasesLeader(@TempDir Path elsewhere)
      throws IOException {
    try (Members ours = Members.started(root, 3);
        Members theirs = Members.started(elsewhere, 3, ours.secret)) {
      // Our terms pass theirs, so that any of our logs would reach a bar that they set.
      while (ours.node(ours.leader()).leadingTerm <= theirs.node(theirs.leader()).leadingTerm) {
        ours.stopAll();
        ours.startAll();
      }
      ours.commit("second");
      ours.awaitAgreement();
      List.of(0, 1, 2).forEach(member -> ours.node(member).join(1));
      List.of(0, 1, 2).forEach(member -> theirs.node(member).join(2));
      int replaced = theirs.leader();
      int emptied = (replaced + 1) % 3;
      ours.stop(replaced);
      ours.stop(emptied);
      ours.wipe(emptied);
      List<String> mixed = new ArrayList<>(ours.addresses);
      mixed.set(replaced, theirs.addresses.get(replaced));

      ours.start(emptied, mixed);

      ours.assertNoLeader();
      ours.assertNoLeader();
      ours.stop(emptied);
      ours.startAll();
      ours.commit("with the right list");
      ours.awaitAgreement();
    }
  }
}
