package winnow.testkit.chaos.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** How often each promise was tested, and how often it was broken. */
public final class Verdict {
  private static final int EXAMPLES = 5;

  private static final class Tally {
    long tested;
    long broken;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);
  private final List<String> figures = new ArrayList<>();

  public List<Promise> broken() {
    return Stream.of(Promise.values()).filter(promise -> tally(promise).broken > 0).toList();
  }

  public List<Promise> untested() {
    return Stream.of(Promise.values()).filter(promise -> tally(promise).tested == 0).toList();
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>(figures);
    lines.add("");
    lines.add("%-74s %12s %8s".formatted("promise", "observations", "broken"));
    for (Promise promise : Promise.values()) {
      Tally tally = tally(promise);
      lines.add("%-74s %,12d %,8d".formatted(promise.text, tally.tested, tally.broken));
      tally.examples.forEach(example -> lines.add("     ! " + example));
    }
    return lines;
  }

  void test(Promise promise, boolean kept, Supplier<String> evidence) {
    Tally tally = tally(promise);
    tally.tested++;
    if (!kept && tally.broken++ < EXAMPLES) {
      tally.examples.add(evidence.get().replaceAll("\\s+", " "));
    }
  }

  void figure(String line) {
    figures.add(line);
  }

  static String time(long micros) {
    return "%.3f s".formatted(micros / 1e6);
  }

  private Tally tally(Promise promise) {
    return tallies.computeIfAbsent(promise, _ -> new Tally());
  }
}
