package winnow.simulator.mutant;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The real code with one rule taken out, as edits to a copy of its sources. */
record Mutant(String rule, List<Edit> edits) {
  private static final Path ROOT = Path.of("..");

  /**
   * Replaces text that occurs once in a file, whatever its white space.
   *
   * @param file the module, then the path below its package {@code winnow.MODULE}
   */
  record Edit(String file, String old, String replacement) {
    Path source() {
      String module = file.substring(0, file.indexOf('/'));
      return ROOT.resolve(module + "/src/main/java/winnow/" + file + ".java");
    }

    String applyTo(String text) {
      Matcher matcher =
          Pattern.compile(
                  old.replaceAll("\\s", "")
                      .chars()
                      .mapToObj(c -> Pattern.quote(Character.toString(c)))
                      .collect(Collectors.joining("\\s*")))
              .matcher(text);
      long found = matcher.results().count();
      if (found != 1) {
        throw new IllegalStateException(
            "'%s' occurs %d times in %s; change the mutant's edit to fit the code"
                .formatted(old, found, file));
      }
      return matcher.replaceFirst(Matcher.quoteReplacement(replacement));
    }
  }

  Mutant(String rule, Edit... edits) {
    this(rule, List.of(edits));
  }

  /** The new text of each file that changes. */
  Map<Path, String> sources() {
    Map<Path, String> sources = new TreeMap<>();
    for (Edit edit : edits) {
      sources.put(
          edit.source(), edit.applyTo(sources.computeIfAbsent(edit.source(), Mutant::read)));
    }
    return sources;
  }

  @Override
  public String toString() {
    return rule;
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
