package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.database.gateway.Api;
import winnow.database.gateway.Refusal;

/** Commits that no correct application sends. */
class BadInputStoriesTest {
  private final Story story = new Story();

  /** Gathered into an IdSet, these would hold a gateway's lane for many minutes. */
  @Test
  void asManyHashesAsAnObjectCanHoldAreRefusedAsReferences() {
    long[] hashes = new SplittableRandom(1).longs(Api.MAX_REFS, 1L << 40, Long.MAX_VALUE).toArray();
    Api.Put put = new Api.Put(story.newId(), 0, hashes, new byte[0]);
    Api.Transaction transaction = new Api.Transaction("hashes", List.of(put), List.of());

    assertThatThrownBy(() -> story.ask(() -> story.client.commit(transaction)))
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> {
              assertThat(refusal.code()).isEqualTo(Refusal.Code.DANGLING_REFERENCE);
              assertThat(refusal).hasMessageContaining("and 999999 more");
              assertThat(refusal.ids()).hasSize(1_000).isSorted();
            });
  }
}
