package winnow.suite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuiteTest {
  private static final Queue<String> ran = new ConcurrentLinkedQueue<>();

  @TempDir Path claims;

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  static class EveryKind {
    @Test
    void plain() {
      ran.add("plain");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void parameterized(String name) {
      ran.add(name);
    }

    @TestFactory
    Stream<DynamicTest> made() {
      return Stream.of("x", "y").map(name -> dynamicTest(name, () -> ran.add(name)));
    }

    @Test
    @Disabled("to be counted once")
    void disabled() {}
  }

  static class Failing {
    @Test
    void fails() {
      Assertions.fail("the symptom");
    }
  }

  static class FailingAtLength {
    @Test
    void fails() {
      Assertions.fail("the symptom" + "\nsome output".repeat(1_000) + "\nthe cause");
    }
  }

  static class FailingAtItsEnd {
    @Test
    void passes() {}

    @AfterAll
    static void end() {
      Assertions.fail("the symptom");
    }
  }

  static class Empty {}

  @Test
  void forksThatShareAClassRunEachTestOnce() {
    assertThat(run(EveryKind.class, 3).passed()).isTrue();

    assertThat(ran).containsExactlyInAnyOrder("plain", "a", "b", "c", "x", "y");
    assertThat(output.toString(StandardCharsets.UTF_8))
        .contains("7 tests  " + EveryKind.class.getName(), "6 passed, 0 failed, 1 skipped");
  }

  @ParameterizedTest
  @ValueSource(classes = {Failing.class, FailingAtItsEnd.class})
  void aFailureFailsTheRunAndIsShown(Class<?> tests) {
    assertThat(run(tests, 1).passed()).isFalse();
    assertThat(output.toString(StandardCharsets.UTF_8)).contains("the symptom");
  }

  @Test
  void theEndOfTheOutputHasBothEndsOfALongMessageAndItsPlace() {
    run(FailingAtLength.class, 1);

    String printed = output.toString(StandardCharsets.UTF_8);
    assertThat(printed.substring(printed.length() - 4_200))
        .containsSubsequence("FAILED", "fails()", "the symptom", "the cause", "(SuiteTest.java:");
  }

  @Test
  void aClassThatRunsNothingFailsTheRun() {
    assertThat(run(Empty.class, 1).passed()).isFalse();
  }

  @Test
  void aLongClassIsDividedAndGoesFirstWhileShortAndNewOnesShareAFork() {
    Census census =
        census(Map.of("Long", new Census.Entry(3, 600), "Short", new Census.Entry(9, 5)));

    List<Job> jobs = Job.plan(Map.of("module", List.of("Short", "Long", "New")), census, 8);

    List<String> part = List.of("Long");
    assertThat(jobs).map(Job::classes).containsExactly(part, part, part, List.of("Short", "New"));
  }

  @Test
  void classesThatShrankOrWentAreNamed() {
    var two = new Census.Entry(2, 1);
    Census earlier = census(Map.of("Gone", two, "Same", two, "Shrunk", two));

    Census now = census(Map.of("Same", two, "Shrunk", new Census.Entry(1, 1)));

    assertThat(now.shrunkSince(earlier)).containsExactly("Gone", "Shrunk");
  }

  private static Census census(Map<String, Census.Entry> classes) {
    return new Census(new TreeMap<>(classes));
  }

  private Tally run(Class<?> tests, int forks) {
    List<Job> jobs = Collections.nCopies(forks, new Job("suite", List.of(tests.getName()), 1));
    Tally tally = new Tally(jobs, new PrintStream(output, true, StandardCharsets.UTF_8));
    jobs.parallelStream().forEach(job -> tally.add(job, Fork.run(claims, job.classes()), "log"));
    tally.printTotals();
    return tally;
  }
}
