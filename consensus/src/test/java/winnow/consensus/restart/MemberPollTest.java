package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus.Place;

/** An empty member hears a leader, which may be another database's. */
class MemberPollTest {
  private static final LedgerMembers THREE = LedgerMembers.founding(List.of("a", "b", "c"));
  private static final MemberStatus EMPTY =
      new MemberStatus(
          new Seat(1, 3),
          0,
          0,
          0,
          Place.START,
          Condition.EMPTY,
          false,
          false,
          0,
          LedgerMembers.NONE,
          false);

  @Test
  void aLeaderThatKnowsNoDatabaseYetIsNotTrusted() {
    assertThat(new MemberPoll(THREE, Map.of("a", EMPTY, "b", member(2, 0, true))).trustedLeader())
        .isEmpty();
  }

  @Test
  void theLeaderOfAMajoritysDatabaseIs() {
    var answers = Map.of("a", EMPTY, "b", member(2, 7, true), "c", member(3, 7, false));

    assertThat(new MemberPoll(THREE, answers).trustedLeader()).contains("b");
  }

  @Test
  void aLogThatNamesNoDatabaseIsNoEvidenceForAnEmptyMember() {
    var answers = Map.of("a", EMPTY, "b", member(2, 7, false), "c", member(3, 0, false));

    assertThat(new MemberPoll(THREE, answers).isConclusive()).isFalse();
  }

  @Test
  void aLogThatIsNotYetAppliedIsEvidenceOnlyForTheDatabaseThatItBeginsWith() {
    MemberStatus b = member(2, 7, false);

    assertThat(
            new MemberPoll(THREE, Map.of("a", EMPTY, "b", b, "c", member(3, 0, 7, false)))
                .isConclusive())
        .isTrue();
    assertThat(
            new MemberPoll(THREE, Map.of("a", EMPTY, "b", b, "c", member(3, 0, 8, false)))
                .isConclusive())
        .isFalse();
  }

  private static MemberStatus member(int place, long database, boolean leading) {
    return member(place, database, database, leading);
  }

  private static MemberStatus member(int place, long database, long claimed, boolean leading) {
    return new MemberStatus(
        new Seat(place, 3),
        database,
        claimed,
        1,
        new Place(1, 1),
        Condition.WHOLE,
        true,
        leading,
        0,
        LedgerMembers.NONE,
        false);
  }
}
