package winnow.collector;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.model.log.Notice;

class IndexKindTest {
  @Test
  void noCopyReplaysALogThatAnEarlierReleaseBegan() {
    assertThat(new IndexKind().isOutdatedBy(new Notice.Genesis(4, 1_000, false), 0)).isTrue();
    assertThat(new IndexKind().isOutdatedBy(new Notice.Genesis(4, 1_000), 0)).isFalse();
  }
}
