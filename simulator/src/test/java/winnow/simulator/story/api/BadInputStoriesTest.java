package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.gateway.Refusal.Code.INVALID;
import static winnow.gateway.Refusal.Code.TOO_LARGE;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import winnow.gateway.Refusal;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.simulator.story.Story;

/** Requests that no correct application sends. */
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

    assertRefusal(TOO_LARGE, "4000000 references", () -> empty(wide));
    empty(Arrays.copyOf(wide, 4));

    assertThat(fetched.getMax()).isEqualTo(Api.MAX_REPLACED_REFS);
  }

  @Test
  void anOrderOnePastAStatedLimitIsRefused() {
    assertInvalid("365 days", new Order.Hold("long", Duration.ofDays(365).toMillis() + 1));
    assertInvalid("200 characters", new Order.Hold("x".repeat(201), 1));
    assertInvalid("200 characters", new Order.Pause("x".repeat(201)));
    assertInvalid("100 ms", new Order.SetGrace(99));
    assertInvalid("30 days", new Order.SetGrace(Duration.ofDays(30).toMillis() + 1));

    IntStream.range(0, 1_000).forEach(i -> story.order(new Order.Hold("hold " + i, 3_600_000)));
    assertInvalid("1000 holds", new Order.Hold("one more", 1));
  }

  @Test
  void aRequestIdOfAThousandCharactersIsTakenWhateverTheyAre() {
    String faces = Character.toString(0x1F600).repeat(Api.MAX_REQUEST_ID_CHARS);
    Api.Put put = new Api.Put(story.newId(), 0, new long[0], new byte[0]);
    Api.Transaction transaction = new Api.Transaction(faces, List.of(put), List.of());

    assertThatNoException().isThrownBy(() -> story.ask(() -> story.client.commit(transaction)));
  }

  private void assertInvalid(String cause, Order order) {
    assertRefusal(INVALID, cause, () -> story.order(order));
  }

  private static void assertRefusal(Refusal.Code code, String cause, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }

  private void empty(long[] ids) {
    story.commit(draft -> Arrays.stream(ids).forEach(id -> draft.write(id).clear()));
  }
}
