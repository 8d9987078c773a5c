package winnow.suite;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Starts each job's process, in its module's folder and with a temporary folder of its own. */
final class Forks {
  /**
   * What a JVM takes by default on the smallest machine that the tests are meant for, of 24 GiB.
   */
  private static final long HEAP_MIB = Math.min(6144, Runtime.getRuntime().maxMemory() >> 20);

  private static final int LIMIT_MINUTES = 45;

  private final Path root;
  private final Path work;

  /** {@code work} is emptied, and then gets the forks' output. */
  Forks(Path root, Path work) throws IOException {
    this.root = root;
    this.work = work;
    delete(Files.createDirectories(work));
    Files.createDirectories(work.resolve("claims"));
  }

  Path log(String name) {
    return work.resolve(name + ".log");
  }

  /** Throws if the fork does not get to its end. */
  List<Outcome> run(String name, Job job) throws IOException, InterruptedException {
    Workload workload = Workload.of(job.module());
    Path results = work.resolve(name + ".results");
    Path scratch = Files.createTempDirectory("winnow-test-");
    List<String> command = new ArrayList<>(workload.launcher());
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-ea", "-Xmx" + HEAP_MIB + "m", "-Djava.io.tmpdir=" + scratch));
    // As in the root's pom.xml, for tests that move host names.
    command.add("-Dsun.net.inetaddr.ttl=0");
    command.addAll(workload.flags());
    command.addAll(List.of("-cp", classPath(job.module()), Fork.class.getName()));
    command.addAll(List.of(results.toString(), work.resolve("claims").toString()));
    command.addAll(job.classes());
    ProcessBuilder builder = new ProcessBuilder(command);
    workload.addTo(builder.environment());
    Process fork =
        builder
            .directory(root.resolve(job.module()).toFile())
            .redirectErrorStream(true)
            .redirectOutput(log(name).toFile())
            .start();
    if (!fork.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)) {
      fork.descendants().forEach(ProcessHandle::destroyForcibly);
      fork.destroyForcibly();
      throw new IOException("the fork had not ended after " + LIMIT_MINUTES + " minutes");
    }
    if (fork.exitValue() != 0) {
      throw new IOException("the fork ended with " + fork.exitValue());
    }
    List<Outcome> outcomes = Fork.read(results);
    // A failed test's files are kept.
    if (outcomes.stream().noneMatch(outcome -> outcome.kind() == Outcome.Kind.FAILED)) {
      delete(scratch);
    }
    return outcomes;
  }

  private String classPath(String module) throws IOException {
    Path target = root.resolve(module).resolve("target");
    return String.join(
        File.pathSeparator,
        target.resolve("test-classes").toString(),
        target.resolve("classes").toString(),
        Files.readString(target.resolve("test-class-path")).strip(),
        System.getProperty("java.class.path"));
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
