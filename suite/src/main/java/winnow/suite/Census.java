package winnow.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** How many tests each class had in one run, and how long they took. */
record Census(SortedMap<String, Entry> classes) {
  private static final String HEADING =
      "# class, tests, seconds. Written by ./winnow test --record";
  private static final Entry UNKNOWN = new Entry(0, 20);

  record Entry(long tests, long seconds) {}

  static Census read(Path file) throws IOException {
    SortedMap<String, Entry> classes = new TreeMap<>();
    for (String line : Files.readAllLines(file)) {
      if (!line.startsWith("#")) {
        String[] words = line.split(" ", -1);
        classes.put(words[0], new Entry(Long.parseLong(words[1]), Long.parseLong(words[2])));
      }
    }
    return new Census(classes);
  }

  void write(Path file) throws IOException {
    List<String> lines = new ArrayList<>(List.of(HEADING));
    classes.forEach((name, entry) -> lines.add(name + " " + entry.tests + " " + entry.seconds));
    Files.write(file, lines);
  }

  Entry of(String className) {
    return classes.getOrDefault(className, UNKNOWN);
  }

  long tests() {
    return classes.values().stream().mapToLong(Entry::tests).sum();
  }

  /** The classes that have fewer tests than they had then. */
  List<String> shrunkSince(Census earlier) {
    return earlier.classes.entrySet().stream()
        .filter(then -> of(then.getKey()).tests < then.getValue().tests)
        .map(Map.Entry::getKey)
        .toList();
  }
}
