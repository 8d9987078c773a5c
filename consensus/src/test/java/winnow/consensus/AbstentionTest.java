package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AbstentionTest {
  private long nowMs;
  private final Abstention abstention = new Abstention(() -> nowMs);

  @Test
  void itOutlastsSeveralElections() {
    abstention.begin();
    nowMs += 4_000;
    assertThat(abstention.lasts()).isTrue();
    nowMs += 1_000;
    assertThat(abstention.lasts()).isFalse();
  }

  @Test
  void itEndsBeforeTheNextElectionOnceTheMemberHasRefusedAVote() {
    abstention.begin();
    abstention.refusedAVote();
    nowMs += 100;
    abstention.refusedAVote();
    assertThat(abstention.lasts()).isTrue();
    nowMs += 200;
    assertThat(abstention.lasts()).isFalse();
  }
}
