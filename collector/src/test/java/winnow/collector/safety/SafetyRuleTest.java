package winnow.collector.safety;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Ids;

class SafetyRuleTest {
  private final IdSet members = IdSet.of(1, 2);
  private final Evidence evidence = Evidence.none();

  @Test
  void aClosedUnusedSetMayGo() {
    evidence.referrers().addAll(IdSet.of(1, 2));
    assertThat(SafetyRule.breach(members, evidence)).isEmpty();
  }

  @Test
  void theRootMayNot() {
    members.add(Ids.ROOT);
    assertBreach("root");
  }

  @Test
  void anOutsideReferrerKeepsTheSet() {
    evidence.referrers().add(3);
    assertBreach("outsiders refer to members: [3]");
  }

  @Test
  void anOutsideReferrerThatIsReclaimedKeepsNothing() {
    evidence.referrers().add(3);
    evidence.goneReferrers().add(3);
    assertThat(SafetyRule.breach(members, evidence)).isEmpty();
  }

  @Test
  void aSetThatDiffersFromTheLogsIsKept() {
    evidence.miscounted().add(5);
    assertBreach("other members in partitions: [5]");
  }

  @Test
  void aUsedMemberKeepsTheSet() {
    evidence.used().add(2);
    assertBreach("used after the horizon: [2]");
  }

  @Test
  void nothingIsReclaimedTwice() {
    evidence.reclaimed().add(1);
    assertBreach("reclaimed already: [1]");
  }

  @Test
  void aSparedObjectMustNotReferToWhatIsLeft() {
    evidence.referrers().add(3);
    evidence.spared().add(3);
    evidence.used().add(3);
    assertThat(SafetyRule.breach(members, evidence)).isEmpty();
    evidence.referentsOfSpared().add(2);
    assertBreach("spared objects refer to members: [2]");
  }

  private void assertBreach(String words) {
    assertThat(SafetyRule.breach(members, evidence).orElseThrow()).contains(words);
  }
}
