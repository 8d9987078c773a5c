package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.message.Status;
import winnow.server.api.calls.LargeCommits;
import winnow.v1.CommitRequest;
import winnow.v1.Write;

/** A gateway that is too small for a commit cannot know that another did not take it. */
class RepeatedCommitsTest {
  @Test
  void aGatewayWhoseHeapIsNotKnownMayHaveTakenTheCommit() {
    CommitRequest large =
        CommitRequest.newBuilder()
            .addAllWrites(Collections.nCopies(100_000, Write.getDefaultInstance()))
            .build();
    try (ScriptedDatabase database = new ScriptedDatabase()) {
      LargeCommits commits = new LargeCommits(200 << 20, new Lanes(List.of(database)));
      Supplier<CompletableFuture<Long>> work = () -> CompletableFuture.completedFuture(1L);
      assertThatThrownBy(commits.admit(large, work)::join).hasMessageContaining("Split the commit");

      Member member = new Member("gateway-2", Role.GATEWAY, "127.0.0.1:1", "a");
      var silent = new Status.Node(member, false, false, 0, 0, 0, List.of(), new int[0]);
      database.status =
          ScriptedDatabase.status(0, true, "", false, "", List.of(), List.of(), silent);

      assertThatThrownBy(commits.admit(large, work)::join)
          .hasMessageContaining("gateway-2 may have enough");
    }
  }

  @Test
  void aCommitThatCannotEvenBeReceivedIsLeftOpen() throws IOException {
    try (TestGateway small = new TestGateway(0, new Budget(4, 2 << 20))) {
      String padding = " ".repeat(2 << 20);

      assertThat(small.post("/v1/commit", "{}" + padding).failure())
          .startsWith("503 UNAVAILABLE")
          .contains("memory-mib");
      assertThat(small.post("/v1/read", "{}" + padding).failure()).startsWith("413 TOO_LARGE");
    }
  }
}
