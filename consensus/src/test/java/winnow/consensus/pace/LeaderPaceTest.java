package winnow.consensus.pace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.world.World;

/** The test plays Raft. At first "a" leads, and the lead goes round the members in their order. */
class LeaderPaceTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final long QUICK_MS = 5;
  private static final long NEVER_MS = 100_000_000;
  private static final long MINUTE_MS = 60_000;

  private final World world = new World(1);
  private final Map<String, Member> members = new HashMap<>();
  private final List<String> gaveUp = new ArrayList<>();
  private String leader = "a";
  private long term = 1;
  private long entryBytes = 4_000;

  LeaderPaceTest() {
    MEMBERS.forEach(name -> members.put(name, new Member(name)));
    world.after(0, this::appendAgainAndAgain);
    world.runFor(MINUTE_MS);
  }

  @ParameterizedTest
  @ValueSource(longs = {150, 450, 2_000, NEVER_MS})
  void aSlowLeaderHandsOverAndItsSuccessorNamesItForAWhile(long commitMs) {
    member("a").commitMs = commitMs;

    world.runFor(4_000);
    assertThat(gaveUp).containsExactly("a");
    world.runFor(15_000);
    assertThat(member("b").blamed).hasValue(0);
    world.runFor(5 * MINUTE_MS);
    assertThat(member("b").blamed).isEmpty();
    assertThat(gaveUp).containsExactly("a");
  }

  @Test
  void quickEntriesDoNotHideTheWaitsOfAProcessThatRunsInBursts() {
    WorkQueue commits = new WorkQueue(world::millis);
    for (long millis : List.of(2L, 3L, 200L, 2L)) {
      commits.begin(1);
      world.runFor(millis);
      commits.end();
    }

    assertThat(commits.endPeriod()).hasValue(new WorkQueue.Wait(200, 1));
  }

  @Test
  void aLeaderThatCommitsQuicklyWheneverItRunsAndSeldomRunsHandsOver() {
    starve(List.of("a"), 4_000);

    assertThat(gaveUp).containsExactly("a");
  }

  @Test
  void whereEveryMemberSeldomRunsTheLeadStays() {
    starve(MEMBERS, MINUTE_MS);

    assertThat(gaveUp).isEmpty();
  }

  private void starve(List<String> names, long millis) {
    for (long end = world.millis() + millis; world.millis() < end; ) {
      names.forEach(name -> world.machine(name).pause());
      world.runFor(220);
      names.forEach(name -> world.machine(name).resume());
      world.runFor(30);
    }
  }

  @Test
  void onePauseIsNotHeldAgainstIt() {
    member("a").commitMs = 1_000;
    world.runFor(200);
    member("a").commitMs = QUICK_MS;
    world.runFor(MINUTE_MS);

    assertThat(gaveUp).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {450, 4_000, NEVER_MS})
  void whereEveryDiskIsSlowTheLeadStays(long millis) {
    members.values().forEach(member -> member.commitMs = member.saveMs = millis);
    world.runFor(10 * MINUTE_MS);

    assertThat(gaveUp).isEmpty();
  }

  @Test
  void whereEveryLinkIsSlowTheLeadStays() {
    members.values().forEach(member -> member.commitMs = 400);
    world.wires().delay(_ -> 200);
    world.runFor(10 * MINUTE_MS);

    assertThat(gaveUp).isEmpty();
  }

  @Test
  void largeEntriesMayTakeAsLongAsTheyWouldWithAnyone() {
    entryBytes = 64 << 20;
    member("a").commitMs = 3_000;
    world.wires().delay(_ -> 2);
    world.runFor(10 * MINUTE_MS);

    assertThat(gaveUp).isEmpty();
  }

  @Test
  void aLoadThatSlowsWhoeverLeadsMovesTheLeadOnceAndBlamesNobody() {
    members.values().forEach(member -> member.commitMs = 450);
    world.runFor(4 * MINUTE_MS);

    assertThat(gaveUp).containsExactly("a");
    assertThat(member("b").blamed).isEmpty();
  }

  @Test
  void aSuccessorThatCannotCommitItsFirstEntryHandsOverToo() {
    member("a").commitMs = 450;
    member("b").commitMs = NEVER_MS;
    world.runFor(10_000);

    assertThat(gaveUp).containsExactly("a", "b");
  }

  @Test
  void aSuccessorThatWasQuickGetsNoAllowanceLater() {
    member("a").commitMs = 450;
    world.runFor(20_000);
    member("b").commitMs = 450;
    world.runFor(4_000);

    assertThat(gaveUp).containsExactly("a", "b");
  }

  @Test
  void aLeaderStaysUntilTheOthersAreAMajorityWithoutIt() {
    member("a").commitMs = 450;
    world.wires().partition(List.of("b"), List.of("c"));
    world.runFor(MINUTE_MS);
    member("c").mayVote = false;
    world.wires().heal();
    world.runFor(MINUTE_MS);
    assertThat(gaveUp).isEmpty();

    member("c").mayVote = true;
    world.runFor(1_000);
    assertThat(gaveUp).containsExactly("a");
  }

  private Member member(String name) {
    return members.get(name);
  }

  private void appendAgainAndAgain() {
    Member leading = member(leader);
    long inTerm = term;
    if (leading.hasCommittedInTerm()) {
      leading.pace.appended(inTerm, entryBytes);
      world.after(leading.commitMs, () -> leading.pace.committed(inTerm));
    }
    for (Member each : members.values()) {
      if (!each.equals(leading)) {
        each.saves.begin(entryBytes);
        world.after(each.saveMs, each.saves::end);
      }
    }
    world.after(100, this::appendAgainAndAgain);
  }

  private final class Member implements LeaderPace.Seat {
    final String name;
    final LeaderPace pace;
    final WorkQueue saves = new WorkQueue(world::millis);
    long commitMs = QUICK_MS;
    long saveMs = QUICK_MS;
    long firstCommitAtMs;
    boolean mayVote = true;
    OptionalInt blamed = OptionalInt.empty();

    Member(String name) {
      this.name = name;
      Host host = world.host(name);
      Loop loop = host.newLoop("ledger");
      pace = new LeaderPace(loop, host.network(loop), name, () -> MEMBERS, this);
      loop.execute(pace::start);
    }

    @Override
    public long leadsInTerm() {
      return name.equals(leader) ? term : 0;
    }

    @Override
    public boolean hasCommittedInTerm() {
      return world.millis() >= firstCommitAtMs;
    }

    @Override
    public boolean mayVote() {
      return mayVote;
    }

    @Override
    public WorkQueue saves() {
      return saves;
    }

    @Override
    public void handOver(Set<String> quick) {
      gaveUp.add(name);
      leader = MEMBERS.get(gaveUp.size() % MEMBERS.size());
      term++;
      member(leader).firstCommitAtMs = world.millis() + member(leader).commitMs;
    }

    @Override
    public void blame(OptionalInt position) {
      blamed = position;
    }
  }
}
