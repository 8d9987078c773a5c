package winnow.testkit.measure;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.testkit.Time;
import winnow.testkit.graph.Bodies;

class CohortTest {
  private static final long MARK = 0x1234_5678_9abc_def0L;
  private static final Bodies BODIES = new Bodies(1, Bodies.Sizes.PHOTO);

  @TempDir Path folder;

  private Cohort cohort() {
    return new Cohort(MARK, List.of(folder), List.of(folder));
  }

  @Test
  void bytesAreBackOnceTheirFileIsGone() throws IOException {
    Files.write(folder.resolve("marked"), BODIES.of(1, 0, MARK));
    Files.write(folder.resolve("other"), BODIES.of(2, 0, Bodies.UNMARKED));
    Cohort cohort = cohort();
    assertThat(cohort.searchAndCount()).isZero();

    Files.delete(folder.resolve("marked"));
    assertThat(cohort.searchAndCount()).isOne();
  }

  @Test
  void aBodyThatIsNotSavedYetIsAwaited(@TempDir Path elsewhere) throws IOException {
    Path unsaved = Files.write(elsewhere.resolve("marked"), BODIES.of(1, 0, MARK));
    CompletableFuture<Cohort> cohort = CompletableFuture.supplyAsync(this::cohort);
    Time.sleep(Duration.ofMillis(300));
    assertThat(cohort).isNotDone();

    Files.move(unsaved, folder.resolve("marked"));
    assertThat(cohort.join().searchAndCount()).isZero();
  }

  @Test
  void aBodyThatWasOnlyMovedIsNotBack() throws IOException {
    Files.write(folder.resolve("old"), BODIES.of(1, 0, MARK));
    Cohort cohort = cohort();

    Files.move(folder.resolve("old"), folder.resolve("new"));
    assertThat(cohort.awaitReturn(System.nanoTime() + Duration.ofMillis(100).toNanos())).isEmpty();
  }

  @Test
  void pagesThatWereFilledAgainAreBackUnlessItWasWithTheCohort() throws IOException {
    byte[] body = BODIES.of(1, 0, MARK);
    Files.write(folder.resolve("segment"), body);
    Cohort cohort = cohort();

    Files.write(folder.resolve("segment"), Bytes.concat(new byte[] {1, 2, 3}, body));
    assertThat(cohort.searchAndCount()).isLessThanOrEqualTo(0);

    var other = new byte[2 * body.length];
    new Random(1).nextBytes(other);
    Files.write(folder.resolve("segment"), other);
    assertThat(cohort.searchAndCount()).isOne();
  }

  @Test
  void onlyWholeEmptyPagesCount() throws IOException {
    byte[] body = BODIES.of(1, 0, MARK);
    Files.write(folder.resolve("segment"), body);
    Cohort cohort = cohort();

    Arrays.fill(body, 0, 3 * 4_096 - 100, (byte) 0);
    Files.write(folder.resolve("segment"), body);
    assertThat(cohort.searchAndCount()).isEqualTo(1 - (body.length - 2.0 * 4_096) / body.length);
  }
}
