package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import winnow.model.codec.Codec;
import winnow.model.log.Notice;
import winnow.runtime.Addressing;

/**
 * A later release, compiled from this one's sources. It has the next schema, in which every request
 * has one more field. So has the tick, which is in the log, the ledger's state and each copy's
 * table.
 */
final class NextRelease {
  private final Path folder;
  private final String classPath;

  NextRelease(Path folder) throws IOException {
    this.folder = folder;
    Path classes = Files.createDirectories(folder.resolve("classes"));
    classPath = classes + File.pathSeparator + System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", classes.toString()));
    for (Path source : sources()) {
      String text = Files.readString(source);
      String changed = change(source.getFileName().toString(), text);
      // The compiler copies a constant into each class that uses it.
      if (!changed.equals(text) || text.contains("Codec.SCHEMA")) {
        Path copy = folder.resolve(Programs.CHECKOUT.relativize(source));
        MoreFiles.createParentDirectories(copy);
        arguments.add(Files.writeString(copy, changed).toString());
      }
    }
    var errors = new ByteArrayOutputStream();
    int exit =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(exit).as(errors.toString(StandardCharsets.UTF_8)).isZero();
  }

  /** Runs its {@code winnow} command. */
  Programs.Result run(Object... words) throws IOException, InterruptedException {
    Stream<Object> java =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            classPath,
            Main.class.getName());
    return Programs.run(
        folder, Stream.concat(java, Stream.of(words)).map(Object::toString).toArray(String[]::new));
  }

  private static List<Path> sources() throws IOException {
    List<Path> sources = new ArrayList<>();
    for (Path module : MoreFiles.listFiles(Programs.CHECKOUT)) {
      MoreFiles.fileTraverser().breadthFirst(module.resolve("src/main/java")).forEach(sources::add);
    }
    sources.removeIf(path -> !path.toString().endsWith(".java"));
    return sources;
  }

  private static String change(String file, String text) {
    return switch (file) {
      case "Codec.java" -> text.replaceFirst("int SCHEMA = \\d+", "$0 + 1");
      case "Addressing.java" -> withField(text, Addressing.Envelope.class, "0");
      case "Notice.java" ->
          withField(
              text,
              Notice.Tick.class,
              "winnow.model.codec.StoredSchema.get() > " + Codec.SCHEMA + " ? clockMs : 0");
      default -> text;
    };
  }

  /**
   * Adds a first component, and a constructor without it for the classes that are not recompiled.
   */
  private static String withField(String text, Class<?> type, String value) {
    String name = type.getSimpleName();
    Matcher head = Pattern.compile("record " + name + "\\(([^{]*)\\)([^{)]*)\\{").matcher(text);
    assertThat(head.find()).as("the declaration of %s", name).isTrue();
    String others =
        Stream.of(type.getRecordComponents())
            .map(RecordComponent::getName)
            .collect(Collectors.joining(", "));
    return head.replaceFirst(
        "record %s(@winnow.model.codec.Since(%d) long added, $1)$2{ public %s(%s) { this(%s, %s); }"
            .formatted(
                name,
                Codec.SCHEMA + 1,
                name,
                head.group(1).replaceAll("@Since\\(\\d+\\)", ""),
                value,
                others));
  }
}
