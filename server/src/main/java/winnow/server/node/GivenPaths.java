package winnow.server.node;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Paths as an operator gives them, in a flag or a settings file. */
public final class GivenPaths {
  private static final Pattern QUOTED = Pattern.compile("^[\"'`\\p{Pi}\\p{Pf}\u201A\u201E]");

  /** A colon before the first slash, as in s3://bucket or host:folder, but not in a time of day. */
  private static final Pattern ELSEWHERE = Pattern.compile("[^/]*((?<!\\d):|:(?!\\d\\d(?!\\d)))");

  private GivenPaths() {}

  /** Refuses what Java would take as a place in the working directory, where none was meant. */
  public static Path parse(String text) {
    return parse(text, "local paths");
  }

  /** The same, for an option that takes other places too. Its errors name what is supported. */
  public static Path parse(String text, String supported) {
    if (text.isBlank()) {
      throw new IllegalArgumentException("the path is empty. Write . for the working directory");
    }
    if (text.startsWith("~") || text.startsWith("$") || QUOTED.matcher(text).find()) {
      throw new IllegalArgumentException(
          "only a shell expands ~ and $, or removes quotes. Write the whole path, or ./%s if that is its name"
              .formatted(text));
    }
    if (ELSEWHERE.matcher(text).lookingAt()) {
      // The rest may hold a password.
      throw new IllegalArgumentException(
          "%s: begins a URL or names another machine, and only %s are supported. Mount it, or begin the path with ./ if it is one"
              .formatted(text.substring(0, text.indexOf(':')), supported));
    }
    return Path.of(text);
  }
}
