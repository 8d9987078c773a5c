package winnow.suite;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import winnow.suite.Outcome.Kind;

/** Adds up the forks' outcomes, and prints each class when its last fork has ended. */
final class Tally {
  /** A log of CI may keep only its end, so the failures are told again there, in this space. */
  private static final int SUMMARY_CHARS = 4_000;

  private static final int LEAST_CHARS_A_FAILURE = 200;
  private static final int FRAMES_A_FAILURE = 4;

  private final PrintStream out;
  private final Map<String, Integer> forksLeft = new HashMap<>();
  private final Map<String, Long> millis = new HashMap<>();
  private final SortedMap<String, Census.Entry> ended = new TreeMap<>();
  private final List<String> failures = new ArrayList<>();

  /** By id, since every fork of a divided class reports a disabled test. */
  private final Map<String, Outcome> tests = new HashMap<>();

  Tally(Collection<Job> jobs, PrintStream out) {
    this.out = out;
    jobs.forEach(job -> job.classes().forEach(name -> forksLeft.merge(name, 1, Integer::sum)));
  }

  synchronized void add(Job job, List<Outcome> outcomes, String log) {
    for (Outcome outcome : outcomes) {
      if (outcome.kind() == Kind.CLASS_ENDED) {
        millis.merge(outcome.className(), outcome.millis(), Long::sum);
      } else {
        tests.put(outcome.id(), outcome);
      }
      if (outcome.kind() == Kind.FAILED) {
        fail(outcome.className() + " " + outcome.detail() + "Its output is in " + log);
      }
    }
    for (String name : job.classes()) {
      if (forksLeft.merge(name, -1, Integer::sum) == 0) {
        long count = tests.values().stream().filter(test -> test.className().equals(name)).count();
        long took = millis.getOrDefault(name, 0L);
        ended.put(name, new Census.Entry(count, Math.ceilDiv(took, 1000)));
        out.printf("%7.1f s %5d tests  %s%n", took / 1000.0, count, name);
        if (count == 0) {
          fail(name + " ran no test");
        }
      }
    }
  }

  synchronized void fail(String text) {
    out.println("FAILED " + text);
    failures.add(text);
  }

  synchronized Census census() {
    return new Census(new TreeMap<>(ended));
  }

  synchronized boolean passed() {
    return failures.isEmpty();
  }

  synchronized void printTotals() {
    for (String failure : failures) {
      out.println("FAILED " + summarize(failure, SUMMARY_CHARS / failures.size()));
    }
    out.printf(
        "%d passed, %d failed, %d skipped%n",
        count(Kind.PASSED), failures.size(), count(Kind.SKIPPED));
  }

  /** The first line, the messages with their middle cut out, and the project's first frames. */
  private static String summarize(String failure, int chars) {
    List<String> lines = failure.lines().toList();
    String frames =
        lines.stream()
            .filter(line -> line.startsWith("\tat winnow."))
            .limit(FRAMES_A_FAILURE)
            .map(line -> line.substring(line.lastIndexOf('(')))
            .collect(Collectors.joining(" "));
    String message =
        lines.stream()
            .skip(1)
            .filter(line -> !line.matches("\t+(at |\\.\\.\\. ).*|Its output is in .*"))
            .collect(Collectors.joining(" "))
            .replaceAll("\\s+", " ");
    int half =
        Math.max(LEAST_CHARS_A_FAILURE, chars - lines.getFirst().length() - frames.length()) / 2;
    if (message.length() > 2 * half) {
      message = message.substring(0, half) + " [...] " + message.substring(message.length() - half);
    }
    return (lines.getFirst() + "\n  " + message + "\n  " + frames).strip();
  }

  private long count(Kind kind) {
    return tests.values().stream().filter(test -> test.kind() == kind).count();
  }
}
