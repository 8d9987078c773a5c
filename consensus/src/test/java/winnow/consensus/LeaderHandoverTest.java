package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderHandoverTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderThatRetiresIsReplacedWhileItStillRuns(int size, @TempDir Path root)
      throws IOException {
    try (Members members = Members.started(root, size)) {
      int leader = members.leader();
      Node node = members.node(leader);
      long term = node.leadingTerm;

      AtomicBoolean retired = new AtomicBoolean();
      node.consensus.retire(() -> retired.set(true));
      members.await("it has retired", retired::get);
      members.await("a later term", () -> members.node(members.leader()).leadingTerm > term);

      members.stop(leader);
      members.commit("without it");
      members.start(leader);
      members.awaitAgreement();
      assertThat(members.node(leader).entries()).hasSize(2);
    }
  }
}
