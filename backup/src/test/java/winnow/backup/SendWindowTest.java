package winnow.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final int BATCH = 1 << 20;

  private final SendWindow window = new SendWindow(3);

  @Test
  void promptAnswersWidenItUpToABound() {
    answer(2, true);
    assertThat(window.size()).isEqualTo(9 * BATCH);
    answer(1_000, true);
    assertThat(window.size()).isEqualTo(192 * BATCH);
  }

  @Test
  void lateAnswersNarrowItButNeverCloseIt() {
    answer(1_000, true);
    answer(10, false);
    assertThat(window.size()).isEqualTo(182 * BATCH);
    answer(1_000, false);
    assertThat(window.size()).isEqualTo(8 * BATCH);
  }

  private void answer(int batches, boolean prompt) {
    for (int i = 0; i < batches; i++) {
      var _ = window.enter(BATCH);
      window.leave(BATCH, prompt);
    }
  }
}
