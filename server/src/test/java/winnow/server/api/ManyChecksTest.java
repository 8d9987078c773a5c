package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.server.api.calls.LargeCommits;
import winnow.v1.Check;
import winnow.v1.CommitRequest;

class ManyChecksTest {
  @Test
  void commitsWithManyChecksTakeTurnsEvenOnTheSmallestHeap() {
    LargeCommits commits = new LargeCommits(200 << 20, new Lanes(List.of()));
    CommitRequest request =
        CommitRequest.newBuilder()
            .addAllChecks(Collections.nCopies(100_000, Check.getDefaultInstance()))
            .build();
    CompletableFuture<String> first = new CompletableFuture<>();
    CompletableFuture<String> admitted = commits.admit(request, () -> first);

    assertThatThrownBy(() -> commits.admit(request, () -> first).cancel(false))
        .hasMessageContaining("no memory for more");

    first.complete("made");
    assertThat(admitted).isCompletedWithValue("made");
    assertThat(commits.admit(request, () -> first)).isCompletedWithValue("made");
  }
}
