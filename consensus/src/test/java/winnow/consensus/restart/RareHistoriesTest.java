package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.consensus.restart.ModelRaft.Disk;
import winnow.model.LedgerMembers;

/** Old lists and old farewells, lined up as random histories seldom do. */
class RareHistoriesTest {
  private History history;

  @Test
  void aDiskFromWhenItsMemberWasAloneHearsOfTheOthersThoughItsSettingsAreAsOld() {
    boot(1);
    Disk alone = history.run("m0").disk();
    toggle("m1");
    toggle("m2");

    history
        .world
        .wires()
        .drop(it -> it.request() instanceof ModelRaft.Append && it.to().equals("m0"));
    history.restart("m0", alone, List.of("m0"));

    assertThat(history.world.runUntil(history.run("m0")::proven, 10_000)).isFalse();

    history.recover();
    assertThat(history.run("m0").list().addresses()).hasSize(3);
  }

  @Test
  void itAlsoHearsOfThemFromOneThatIsNotProven() {
    boot(1);
    Disk alone = history.run("m0").disk();
    toggle("m1");
    toggle("m2");

    history.world.wires().partition(List.of("m0", "m1"), List.of("m2"));
    history.restart("m1", history.run("m1").disk());
    history.restart("m0", alone, List.of("m0"));

    assertStaysShut("m0");
    assertThat(history.run("m0").proven()).isFalse();
    history.recover();
    assertThat(history.run("m0").list().addresses()).hasSize(3);
  }

  @Test
  void theSameDiskWaitsWhileThoseThatItsSettingsNameAreSilent() {
    boot(1);
    toggle("m1");
    toggle("m1");
    Disk alone = history.run("m0").disk();
    toggle("m1");
    toggle("m2");
    history.world.wires().partition(List.of("m0"), List.of("m1", "m2"));

    history.restart("m0", alone);

    assertStaysShut("m0");
    history.recover();
  }

  @Test
  void threeFoundersAreNoQuorumOnceTheLedgerHasFive() {
    boot(3);
    Disk ofThree = history.run("m0").disk();
    toggle("m3");
    toggle("m4");
    List<String> behind = List.of("m1", "m2");
    history.world.wires().partition(behind, List.of("m0", "m3", "m4"));
    history.world.runFor(10_000);
    history.awaitCommit();
    history.world.wires().heal();
    history.world.wires().partition(List.of("m0", "m1", "m2"), List.of("m3", "m4"));

    history.restart("m0", ofThree, history.members);

    assertStaysShut("m0");
    history.recover();
  }

  @Test
  void aCleanRestartRejoinsABareMajorityEvenWithAnEmptyDisk() {
    boot(5);
    history.world.wires().partition(List.of("m0", "m1", "m2"), List.of("m3", "m4"));
    history.world.runFor(10_000);
    history.awaitCommit();

    history.stop("m0");
    history.restart("m0", Disk.EMPTY);

    assertThat(history.world.runUntil(history.run("m0")::proven, 30_000)).isTrue();
    history.awaitCommit();
  }

  @Test
  void aDiskThatIsRolledBackAfterACleanStopGivesNoVoteToAShorterLog() {
    boot(5);
    history.stop("m0");
    Disk atEarlierStop = history.run("m0").disk();
    history.restart("m0", atEarlierStop);
    history.recover();
    history.world.wires().partition(List.of("m0", "m3", "m4"), List.of("m1", "m2"));
    history.world.runFor(10_000);
    history.awaitCommit();
    history.world.wires().heal();
    history.world.wires().partition(List.of("m0", "m1", "m2"), List.of("m3", "m4"));

    history.stop("m0");
    history.restart("m0", atEarlierStop);

    assertThat(history.world.runUntil(history.run("m0")::isAdmitted, 30_000)).isTrue();
    assertThat(history.world.runUntil(history.run("m0")::proven, 30_000)).isFalse();
    history.recover();
  }

  @Test
  void aFarewellThatWasClaimedCannotBeClaimedAgain() {
    Disk atFarewell = sayFarewellToTwoOfFour();
    history.restart("m0", atFarewell);
    history.world.runUntil(history.run("m0")::proven);

    forgetCommitsThatTheKeepersMissed(atFarewell);
  }

  @Test
  void nobodyCanClaimOneAfterALeaderHasVouched() {
    Disk atFarewell = sayFarewellToTwoOfFour();
    history.world.wires().heal();
    history.world.runFor(10_000);
    history.restart("m0", atFarewell);
    history.world.runUntil(history.run("m0")::proven);

    forgetCommitsThatTheKeepersMissed(atFarewell);
  }

  @Test
  void aLeaderDiesWhenOnlyTheMemberThatItRemovesHasTheChange() {
    boot(4);
    String leader = history.leader().orElseThrow();
    String leaving = beginRemovalThatReachesOnlyItsSubject(leader);

    history.world.machine(leader).crash();
    history.world.wires().heal();

    history.awaitCommit();
    assertThat(history.run(leaving).leading()).isTrue();
    assertThat(history.inForce().addresses()).containsExactlyElementsOf(history.members);
  }

  @ParameterizedTest
  @CsvSource({"3,false", "3,true", "4,false", "4,true", "5,false", "5,true"})
  void orComesBackWithoutIt(int founders, boolean allRestart) {
    boot(founders);
    String leader = history.leader().orElseThrow();
    Disk before = history.run(leader).disk();
    beginRemovalThatReachesOnlyItsSubject(leader);

    if (allRestart) {
      history.members.forEach(it -> history.restart(it, history.run(it).disk(), history.members));
    }
    history.restart(leader, before, history.members);

    history.recover();
  }

  @Test
  void aMemberThatLeftALedgerOfTwoIsNotElectedByALostDiskLater() {
    boot(3);
    String stays = history.leader().orElseThrow();
    history.members.stream().filter(it -> !it.equals(stays)).forEach(this::toggle);
    toggle("m3");
    toggle("m4");
    history.world.wires().partition(history.members, List.of("m3", "m4"));

    history.restart(stays, Disk.EMPTY, history.members);

    history.world.runFor(30_000);
    history.recover();
  }

  /** The leader's old disk and the other of the two would make a whole ledger. */
  @Test
  void aThirdMemberCommitsNothingWhileOneOfTheTwoHasNotHeardOfIt() {
    boot(2);
    String leader = history.leader().orElseThrow();
    String other = leader.equals("m0") ? "m1" : "m0";
    Disk before = history.run(leader).disk();
    history
        .world
        .wires()
        .drop(
            it ->
                it.to().equals(other)
                    && (it.request() instanceof MemberCalls.Announce
                        || (it.request() instanceof ModelRaft.Append append
                            && history.run(leader).listIn(append.log()).isChanged())));
    history.toggle("m2");
    history.world.runFor(30_000);
    assertThat(history.lists).anyMatch(LedgerMembers::isChanging);

    history.world.wires().partition(history.members, List.of("m2"));
    history.restart(leader, before, history.members);
    history.restart(other, history.run(other).disk(), history.members);

    history.world.runFor(30_000);
    history.recover();
  }

  /** The new list of two would be in one log, while the other two members commit under the old. */
  @Test
  void aNewLeaderDoesNotFinishAChangeFromThreeToTwo() {
    boot(3);
    String leader = history.leader().orElseThrow();
    List<String> others = history.members.stream().filter(it -> !it.equals(leader)).toList();
    String stays = others.getFirst();
    Disk before = history.run(stays).disk();
    history
        .world
        .wires()
        .drop(
            it ->
                (it.request() instanceof ModelRaft.Vote vote && !vote.candidate().equals(leader))
                    || (it.request() instanceof ModelRaft.Append append
                        && history.run(leader).listIn(append.log()).isChanged()));
    history.toggle(others.getLast());
    history.world.runUntil(() -> history.run(leader).list().isChanging());
    history.world.runUntil(() -> !history.run(leader).list().isChanging());
    history.world.wires().heal();
    history.world.wires().partition(List.of(leader), others);
    history.world.runFor(10_000);
    history.awaitCommit();
    history.world.wires().heal();
    history.world.wires().partition(List.of(leader, stays), List.of(others.getLast()));

    history.restart(stays, before, history.members);
    history.restart(leader, history.run(leader).disk(), history.members);

    history.world.runFor(30_000);
    history.recover();
  }

  @Test
  void aNewcomerThatRestartsBeforeItIsProvenIsNoSecondBadDisk() {
    boot(3);
    history.toggle("m3");
    history.world.runUntil(() -> history.run("m3").disk().log().length > 0);
    Disk caughtUp = history.run("m3").disk();
    history.world.wires().drop(it -> it.to().equals("m3"));
    history.world.runUntil(() -> history.inForce().addresses().contains("m3"));

    history.restart("m3", caughtUp);
    history.members.forEach(it -> history.restart(it, history.run(it).disk()));
    history.restart("m0", Disk.EMPTY);

    history.recover();
  }

  /** Returns the member that is to leave. */
  private String beginRemovalThatReachesOnlyItsSubject(String leader) {
    String leaving = history.members.stream().filter(it -> !it.equals(leader)).findAny().get();
    history
        .world
        .wires()
        .drop(
            it ->
                it.request() instanceof ModelRaft.Append append
                    && history.run(leader).listIn(append.log()).isChanged()
                    && !(it.to().equals(leaving) && history.run(leader).list().isChanging()));
    history.toggle(leaving);
    history.world.runUntil(() -> history.run(leaving).list().isChanging());
    return leaving;
  }

  private Disk sayFarewellToTwoOfFour() {
    boot(5);
    history.world.wires().partition(List.of("m0", "m1", "m2"), List.of("m3", "m4"));
    history.world.runFor(10_000);
    history.stop("m0");
    return history.run("m0").disk();
  }

  private void forgetCommitsThatTheKeepersMissed(Disk atFarewell) {
    history.world.wires().heal();
    history.world.wires().partition(List.of("m0", "m3", "m4"), List.of("m1", "m2"));
    history.world.runFor(10_000);
    history.awaitCommit();
    history.world.wires().heal();
    history.world.wires().partition(List.of("m0", "m1", "m2"), List.of("m3", "m4"));

    history.restart("m0", atFarewell);

    assertStaysShut("m0");
    history.recover();
  }

  private void boot(int founders) {
    history = new History(1, founders, true).changingMembers();
    history.boot();
    history.recover();
  }

  private void toggle(String node) {
    long version = history.inForce().version();
    while (history.inForce().version() == version) {
      history.toggle(node);
      history.world.runFor(1_000);
    }
    history.recover();
    history.world.runFor(1_000);
  }

  private void assertStaysShut(String member) {
    assertThat(history.world.runUntil(history.run(member)::isAdmitted, 30_000)).isFalse();
  }
}
