package winnow.suite;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.engine.UniqueId;

/**
 * Lets several forks share one long class. Each goes through all of its tests, and runs those whose
 * file it is the first to create. So every test runs once, on whichever fork is free.
 */
public final class Claims implements ExecutionCondition {
  static final String FOLDER = "winnow.suite.claims";
  static final String TAKEN = "another fork has taken it";

  /** A factory's tests are not asked about one by one, so it is taken whole. */
  private static final Set<String> UNITS =
      Set.of("method", "test-template-invocation", "test-factory");

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    String id = context.getUniqueId();
    if (UNITS.contains(UniqueId.parse(id).getLastSegment().getType())) {
      String name = UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8)).toString();
      try {
        Files.createFile(Path.of(context.getConfigurationParameter(FOLDER).orElseThrow(), name));
      } catch (FileAlreadyExistsException e) {
        return ConditionEvaluationResult.disabled(TAKEN);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return ConditionEvaluationResult.enabled("no other fork has it");
  }
}
