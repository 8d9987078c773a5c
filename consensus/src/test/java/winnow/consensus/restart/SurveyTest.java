package winnow.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.database.ledger.Consensus.Place;

/** An empty member hears a leader, which may be another database's. */
class SurveyTest {
  private static final Standing EMPTY =
      new Standing(new Seat(1, 3), 0, 0, Place.START, Condition.EMPTY, false, false, 0);

  @Test
  void aLeaderThatKnowsNoDatabaseYetIsNotTrusted() {
    assertThat(new Survey(3, Map.of("a", EMPTY, "b", member(2, 0, true))).trustedLeader())
        .isEmpty();
  }

  @Test
  void theLeaderOfAMajoritysDatabaseIs() {
    var answers = Map.of("a", EMPTY, "b", member(2, 7, true), "c", member(3, 7, false));

    assertThat(new Survey(3, answers).trustedLeader()).contains("b");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/empty-member-trusted-an-unknown-leader.md",
      withExceptions = AssertionError.class)
  void aLogThatNamesNoDatabaseIsNoEvidenceForAnEmptyMember() {
    var answers = Map.of("a", EMPTY, "b", member(2, 7, false), "c", member(3, 0, false));

    assertThat(new Survey(3, answers).isConclusive()).isFalse();
  }

  private static Standing member(int place, long database, boolean leading) {
    return new Standing(
        new Seat(place, 3), database, 1, new Place(1, 1), Condition.WHOLE, true, leading, 0);
  }
}
