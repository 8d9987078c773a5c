package winnow.collector.safety;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.model.IdSet;

class SafetyRuleTest {
  private final Evidence evidence = Evidence.none();

  @Test
  void aClosedUnusedSetMayGo() {
    assertThat(SafetyRule.breach(evidence)).isEmpty();
  }

  @Test
  void theRootMayNot() {
    IdSet none = new IdSet();
    assertThat(
            SafetyRule.breach(
                evidence.with(new Evidence(1, 0, true, none, none, none, none), true)))
        .contains("the root is a member");
  }

  @Test
  void anOutsideReferrerKeepsTheSet() {
    evidence.outsiders().add(3);
    assertBreach("outsiders refer to members: [3]");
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
    evidence.reached().add(2);
    assertBreach("spared objects refer to members: [2]");
  }

  private void assertBreach(String words) {
    assertThat(SafetyRule.breach(Evidence.none().with(evidence, false)).orElseThrow())
        .contains(words);
  }
}
