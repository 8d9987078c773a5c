package winnow.suite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** What one fork runs, and the time that it should take. */
record Job(String module, List<String> classes, long seconds) {
  /** A shorter job would spend most of its time starting and warming its JVM. */
  private static final long SHORTEST_SECONDS = 60;

  private static final int JOBS_A_FORK = 4;

  /**
   * Cuts the modules' classes into jobs of about one length, longest first. Short classes share a
   * job. A long class is in several, which divide its tests by {@link Claims}.
   */
  static List<Job> plan(Map<String, List<String>> modules, Census census, int forks) {
    long total =
        modules.values().stream()
            .flatMap(List::stream)
            .mapToLong(c -> census.of(c).seconds())
            .sum();
    long length = Math.max(SHORTEST_SECONDS, total / forks / JOBS_A_FORK);
    List<Job> jobs = new ArrayList<>();
    modules.forEach(
        (module, classes) -> {
          List<String> batch = new ArrayList<>();
          long batchSeconds = 0;
          for (String name : classes) {
            Census.Entry entry = census.of(name);
            if (entry.seconds() > length) {
              int parts =
                  Math.clamp(
                      Math.min(entry.tests(), Math.ceilDiv(entry.seconds(), length)), 1, forks);
              jobs.addAll(
                  Collections.nCopies(
                      parts, new Job(module, List.of(name), entry.seconds() / parts)));
              continue;
            }
            if (batchSeconds + entry.seconds() > length) {
              jobs.add(new Job(module, List.copyOf(batch), batchSeconds));
              batch.clear();
              batchSeconds = 0;
            }
            batch.add(name);
            batchSeconds += entry.seconds();
          }
          if (!batch.isEmpty()) {
            jobs.add(new Job(module, batch, batchSeconds));
          }
        });
    // By the longest class, because the tests of a divided one may be of very unequal lengths.
    jobs.sort(
        Comparator.comparingLong(
            job -> -Math.max(job.seconds, census.of(job.classes.getFirst()).seconds())));
    return jobs;
  }
}
