package winnow.server.api.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.model.message.Api;
import winnow.server.api.Budget;
import winnow.server.api.Rejection;
import winnow.v1.Failure;

class ReadMemoryTest {
  private static final long MIB = 1 << 20;
  private static final long HEAP = 192 * MIB;

  /** A try that has found its objects, and holds them until the test ends it. */
  private record Held(long bytes, CompletableFuture<Optional<Long>> encoded) {}

  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private long nanos;
  private final ReadMemory memory = new ReadMemory(HEAP, () -> nanos);

  @Test
  void largeReadsTakeTurnsAndAllFinish() {
    List<CompletableFuture<Long>> reads = Stream.generate(() -> read(1, MIB)).limit(500).toList();

    assertThat(held).hasSizeGreaterThan(1);
    while (!held.isEmpty()) {
      assertThat(heldBytes()).isLessThanOrEqualTo(HEAP / 16);
      finishOne();
    }
    assertThat(reads).allMatch(read -> read.resultNow() == MIB);
  }

  @Test
  void smallReadsNeverWaitBehindTheLargest() {
    CompletableFuture<Long> largest = read(1, HEAP / 6);
    CompletableFuture<Long> next = read(1, HEAP / 6);
    assertThat(held).hasSize(1);

    assertThat(Stream.generate(() -> read(1, 500)).limit(10_000).toList()).hasSize(10_000);
    assertThat(held).hasSize(10_001);

    finishOne();
    assertThat(largest).isCompleted();
    assertThat(next).isNotDone();
  }

  @Test
  void firstTriesTogetherStayWithinTheHeap() {
    var reads = Stream.generate(() -> read(1, 50_000)).limit(Budget.MAX_CALLS).toList();

    assertThat(reads).noneMatch(CompletableFuture::isDone);
    assertThat(heldBytes()).isBetween(HEAP / 64, HEAP / 8);
  }

  @Test
  void aReadThatCanNeverFitIsTooLarge() {
    Failure failure = failureOf(read(1, HEAP / 6 + 1));

    assertThat(failure.getError()).isEqualTo(Failure.Error.TOO_LARGE);
    assertThat(failure.getMessage()).contains("over 32 MiB", "memory-mib");
  }

  @Test
  void aReadThatHasWaitedTooLongIsRefusedAndAFailedOneGivesItsTurnBack() {
    CompletableFuture<Long> failing = read(1, HEAP / 6);
    CompletableFuture<Long> late = read(1, MIB);
    nanos += ReadMemory.MAX_WAIT.toNanos() + 1;
    CompletableFuture<Long> fresh = read(1, MIB);
    assertThat(failureOf(late).getError()).isEqualTo(Failure.Error.UNAVAILABLE);

    held.remove().encoded().completeExceptionally(Rejection.invalid("it failed"));
    finishOne();

    assertThat(failing).isCompletedExceptionally();
    assertThat(fresh).isCompletedWithValue(MIB);
  }

  @Test
  void aReadIsNotRefusedOnceThereIsMemoryForIt() {
    CompletableFuture<Long> slow = read(1, HEAP / 6);
    CompletableFuture<Long> next = read(1, HEAP / 6);
    nanos += ReadMemory.MAX_WAIT.toNanos() + 1;

    finishOne();
    assertThat(slow).isCompleted();
    assertThat(next).isNotDone();
    finishOne();
    assertThat(next).isCompletedWithValue(HEAP / 6);
  }

  @Test
  void theLargestReadIsNotStarvedByAStandingQueueOfSmallerOnes() {
    assertThat(Stream.generate(() -> read(6_000, MIB)).limit(40).toList()).hasSize(40);
    CompletableFuture<Long> largest =
        memory.reserve(HEAP / 6, () -> CompletableFuture.completedFuture(1L));

    while (!held.isEmpty()) {
      nanos += ReadMemory.MAX_WAIT.toNanos() / 20;
      finishOne();
    }

    assertThat(largest).isCompletedWithValue(1L);
  }

  @Test
  void theIdsOfWaitingReadsAreBoundedToo() {
    var reads = Stream.generate(() -> read(Api.MAX_READ_IDS, 0)).limit(1_000).toList();

    assertThat(reads).filteredOn(read -> !read.isDone()).hasSizeBetween(10, 50);
    assertThat(failureOf(reads.getLast()).getError()).isEqualTo(Failure.Error.UNAVAILABLE);
  }

  private CompletableFuture<Long> read(int ids, long bytes) {
    return memory.read(
        ids,
        maxBytes -> {
          if (bytes > maxBytes) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          held.add(new Held(bytes, new CompletableFuture<>()));
          return held.getLast().encoded();
        });
  }

  private long heldBytes() {
    return held.stream().mapToLong(Held::bytes).sum();
  }

  private void finishOne() {
    Held oldest = held.remove();
    oldest.encoded().complete(Optional.of(oldest.bytes()));
  }

  private static Failure failureOf(CompletableFuture<Long> read) {
    return Rejection.of(read.exceptionNow()).failure();
  }
}
