package winnow.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LineageTest {
  @Test
  void aPositionAmongTheFoundingRecordsIsOfThisHistory() {
    Lineage founded = Lineage.NONE.with(new Lineage.Term(7, 0)).with(new Lineage.Term(8, 900));

    assertThat(founded.contradicts(new Position(100, 0), Long.MAX_VALUE)).isFalse();
    assertThat(founded.contradicts(new Position(100, 9), Long.MAX_VALUE)).isTrue();
  }

  @Test
  void anEarlierReleasesPositionBeyondTheUpgradeIsNot() {
    Lineage upgraded = Lineage.NONE.with(new Lineage.Term(7, 500));

    assertThat(upgraded.contradicts(new Position(500, 0), Long.MAX_VALUE)).isFalse();
    assertThat(upgraded.contradicts(new Position(501, 0), Long.MAX_VALUE)).isTrue();
  }
}
