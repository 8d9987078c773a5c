package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.database.gateway.Api;
import winnow.database.gateway.Refusal;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;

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

  /**
   * The request is small, and what it replaces could fill the heap of every store that is asked.
   */
  @Test
  void aCommitThatEmptiesManyWideObjectsIsRefusedWithoutFetchingThem() {
    long first = story.newId();
    long[] wide = LongStream.range(first, first + 6).toArray();
    story.order(new Order.Hold("keep", 600_000));
    for (long id : wide) {
      story.commit(draft -> draft.write(id).addAll(Collections.nCopies(Api.MAX_REFS, Story.ROOT)));
    }
    LongSummaryStatistics fetched = new LongSummaryStatistics();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.reply() instanceof StoreCalls.Inspected answer) {
                fetched.accept(answer.heads().stream().mapToLong(head -> head.refs().length).sum());
              }
            });

    assertThatThrownBy(() -> empty(wide))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Refusal.Code.TOO_LARGE));
    empty(Arrays.copyOf(wide, 4));

    assertThat(fetched.getMax()).isEqualTo(Api.MAX_REPLACED_REFS);
  }

  private void empty(long[] ids) {
    story.commit(draft -> Arrays.stream(ids).forEach(id -> draft.write(id).clear()));
  }
}
