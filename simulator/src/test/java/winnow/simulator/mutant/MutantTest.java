package winnow.simulator.mutant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;
import winnow.simulator.Simulation;
import winnow.simulator.Survey;

/** Shows that the simulator can fail. {@code -Dmutants=REGEX} hunts the mutants that match. */
class MutantTest {
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final long SEEDS = Long.getLong("seeds", 20_000);
  private static final int THREADS =
      Integer.getInteger("threads", Runtime.getRuntime().availableProcessors());

  /** All but the project's own classes, so that no mutant loads and compiles those again. */
  private static final class Libraries extends ClassLoader {
    Libraries() {
      super(MutantTest.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (name.startsWith("winnow.")) {
        throw new ClassNotFoundException(name);
      }
      return super.loadClass(name, resolve);
    }
  }

  @TempDir Path scratch;

  static Stream<Mutant> mutants() {
    return Stream.of(Mutants.ALL, JudgeMutants.SEEDED, PrepareMutants.SEEDED, UndoMutants.SEEDED)
        .flatMap(List::stream)
        .filter(MutantTest::isWanted);
  }

  static Stream<ToldMutants.Told> told() {
    return Stream.of(
            ToldMutants.ALL,
            JudgeMutants.TOLD,
            PurgeMutants.TOLD,
            PrepareMutants.TOLD,
            UndoMutants.TOLD,
            ProtectionMutants.TOLD,
            CatchUpMutants.TOLD,
            OneTripMutants.TOLD,
            ListEditMutants.TOLD,
            FetchMutants.TOLD)
        .flatMap(List::stream)
        .filter(told -> isWanted(told.mutant()));
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("mutants")
  void eachMutantStillFitsTheCode(Mutant mutant) throws IOException {
    assertThat(compile(mutant)).isZero();
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("mutants")
  @EnabledIfSystemProperty(named = "mutants", matches = ".+")
  void theSimulatorCatchesEachMutant(Mutant mutant) throws Exception {
    assertThat(compile(mutant)).isZero();
    List<String> report = Collections.synchronizedList(new ArrayList<>());
    Consumer<String> listener = report::add;

    try (URLClassLoader loader = mutatedClasses()) {
      Class<?> type = loader.loadClass(Survey.class.getName());
      Object survey = type.getConstructor(int.class, Consumer.class).newInstance(1, listener);
      Object clean =
          type.getMethod("run", long.class, long.class, int.class)
              .invoke(survey, 0, SEEDS, THREADS);

      assertThat(clean)
          .as("%d seeds are clean without the rule %s", SEEDS, mutant)
          .isEqualTo(false);
    }
    String first =
        report.stream()
            .filter(line -> line.startsWith("seed "))
            .min(Comparator.comparingLong(MutantTest::seedOf))
            .orElseThrow();
    // The failure counts only if the real code passes the same seed.
    Simulation.run(seedOf(first), null);
    System.out.printf("without %s, %s%n", mutant, first.lines().findFirst().orElseThrow());
  }

  /** Takes seconds, where running their stories takes minutes. */
  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("told")
  void eachMutantOfAStoryStillFindsItsText(ToldMutants.Told told) throws IOException {
    assertThat(told.mutant().sources()).isNotEmpty();
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("told")
  void aStoryCatchesEachMutantThatSeedsMiss(ToldMutants.Told told) throws Exception {
    assertThat(compile(told.mutant())).isZero();
    try (URLClassLoader loader = mutatedClasses()) {
      Class<?> stories = loader.loadClass("winnow.simulator.story." + told.stories());
      Method story = ReflectionSupport.findMethod(stories, told.story()).orElseThrow();

      assertThatThrownBy(
              () -> ReflectionSupport.invokeMethod(story, ReflectionSupport.newInstance(stories)),
              "%s, without %s",
              told.story(),
              told.mutant())
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining(told.symptom())
          .satisfies(
              failure ->
                  System.out.printf(
                      "without %s, %s%n", told.mutant(), failure.getMessage().strip()));
    }
  }

  private static boolean isWanted(Mutant mutant) {
    return mutant.rule().matches(System.getProperty("mutants", ".*"));
  }

  private static long seedOf(String failure) {
    return Long.parseLong(failure.split(" ", 3)[1]);
  }

  private int compile(Mutant mutant) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", scratch.toString()));
    for (Map.Entry<Path, String> source : mutant.sources().entrySet()) {
      arguments.add(
          Files.writeString(scratch.resolve(source.getKey().getFileName()), source.getValue())
              .toString());
    }
    return ToolProvider.getSystemJavaCompiler()
        .run(null, null, null, arguments.toArray(String[]::new));
  }

  private URLClassLoader mutatedClasses() throws IOException {
    List<URL> urls = new ArrayList<>(List.of(scratch.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), new Libraries());
  }
}
