package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredMarkTest {
  @TempDir Path root;

  @Test
  void aLeaderKnowsOfARestoreThatOnlyAnotherMemberWasToldOf() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stop(0);
      members.commit("so that the first cannot win");
      members.stopAll();
      new RestoredMark(members.folder(0)).set();

      members.startAll();

      int leader = members.leader();
      Node node = members.node(leader);
      assertThat(CompletableFuture.supplyAsync(node.consensus::isRestored, node.loop).join())
          .isTrue();
      RestoredMark mark = new RestoredMark(members.folder(leader));
      assertThat(mark.isSet()).isTrue();

      node.loop.execute(node.consensus::forgetRestore);
      members.await("the mark to go", () -> !mark.isSet());
    }
  }
}
