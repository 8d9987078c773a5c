package winnow.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import winnow.transfer.TransferFailure;
import winnow.v1.ExplainReply.Fate;

class SubtreeTest {
  @Test
  void anObjectIsCalledDeletedOnlyIfThatIsKnown() {
    assertThat(Subtree.isDeleted(7, _ -> Fate.REACHABLE)).isFalse();
    assertThat(Subtree.isDeleted(7, _ -> Fate.DETACHED)).isTrue();
    assertThatThrownBy(() -> Subtree.isDeleted(7, _ -> Fate.UNDECIDED))
        .isInstanceOf(TransferFailure.class)
        .hasMessageContaining("not known");
  }
}
