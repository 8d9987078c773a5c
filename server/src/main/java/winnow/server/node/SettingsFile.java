package winnow.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.platform.SetupFailure;
import winnow.platform.TrustedPaths;

/**
 * Lines of {@code name = value}. It is stricter than a properties file, in which a comment or
 * quotes would become part of a folder's name, and the node would start there, empty.
 */
public final class SettingsFile {
  private static final Pattern SETTING = Pattern.compile("([a-z-]+)\\s*[=:]\\s*(.*)");
  private static final Pattern AMBIGUOUS = Pattern.compile("^[\"']|\\s[#;]");

  private SettingsFile() {}

  public static Map<String, String> read(Path file) {
    Map<String, String> settings = new TreeMap<>();
    List<String> lines = lines(TrustedPaths.require(file));
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String place = file + ", line " + (i + 1) + ": ";
      Matcher setting = SETTING.matcher(line);
      if (!setting.matches()) {
        throw new SetupFailure(
            place + "write a setting as 'role = store', or a comment as '# text'.");
      }
      if (AMBIGUOUS.matcher(setting.group(2)).find()) {
        throw new SetupFailure(
            place + "a value takes no quotes, and a comment needs a line of its own.");
      }
      if (settings.put(setting.group(1), setting.group(2)) != null) {
        throw new SetupFailure(place + "'" + setting.group(1) + "' is set twice; remove one.");
      }
    }
    return settings;
  }

  private static List<String> lines(Path file) {
    try {
      // Editors on Windows start a file with a byte order mark; web pages paste no-break spaces.
      return Files.readString(file).replace("\uFEFF", "").replace('\u00A0', ' ').lines().toList();
    } catch (IOException e) {
      throw new SetupFailure("cannot read the settings in " + file + " as UTF-8: " + e, e);
    }
  }
}
