package winnow.simulator.story;

import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import winnow.world.Wires;

/** What a cluster sent while it was watched, by kind of request. Figures are for one second. */
public final class Traffic {
  private static final String ALL = "all";

  /** Bytes are those of requests and replies together. */
  private static final class Count {
    long calls;
    long bytes;
    long leaderCalls;
    long leaderBytes;
  }

  private final Map<String, Count> kinds = new TreeMap<>();
  private final String leader;
  private final double seconds;
  private boolean watching = true;
  private long tasks;

  private Traffic(String leader, long millis) {
    this.leader = leader;
    seconds = millis / 1e3;
  }

  /** Runs the story's world for so long. */
  public static Traffic during(Story story, long millis) {
    Traffic traffic = new Traffic(story.fleet.quorum().leader().orElseThrow(), millis);
    story.world.wires().watch(traffic::count);
    long before = story.world.steps();
    story.world.runFor(millis);
    traffic.tasks = story.world.steps() - before;
    traffic.watching = false;
    return traffic;
  }

  public double tasks() {
    return tasks / seconds;
  }

  public double calls() {
    return of(ALL).calls / seconds;
  }

  public double calls(String kind) {
    return of(kind).calls / seconds;
  }

  double bytes() {
    return of(ALL).bytes / seconds;
  }

  public double bytes(String kind) {
    return of(kind).bytes / seconds;
  }

  public double leaderCalls() {
    return of(ALL).leaderCalls / seconds;
  }

  public double leaderBytes() {
    return of(ALL).leaderBytes / seconds;
  }

  @Override
  public String toString() {
    StringBuilder table = new StringBuilder();
    table.append(
        String.format(
            Locale.ROOT,
            "%-20s %10s %12s %14s %14s%n",
            Math.round(tasks()) + " tasks",
            "calls",
            "bytes",
            "leader's calls",
            "leader's bytes"));
    kinds.keySet().stream()
        .sorted(Comparator.comparingLong(kind -> -of(kind).calls))
        .forEach(kind -> table.append(line(kind)));
    return table.toString();
  }

  private String line(String kind) {
    return String.format(
        Locale.ROOT,
        "%-20s %10.1f %12.0f %14.1f %14.0f%n",
        kind,
        calls(kind),
        bytes(kind),
        of(kind).leaderCalls / seconds,
        of(kind).leaderBytes / seconds);
  }

  private void count(Wires.Message message) {
    if (watching) {
      add(of(ALL), message);
      add(of(message.request().getClass().getSimpleName()), message);
    }
  }

  private void add(Count count, Wires.Message message) {
    int calls = message.reply() == null ? 1 : 0;
    count.calls += calls;
    count.bytes += message.bytes();
    if (message.from().equals(leader) || message.to().equals(leader)) {
      count.leaderCalls += calls;
      count.leaderBytes += message.bytes();
    }
  }

  private Count of(String kind) {
    return kinds.computeIfAbsent(kind, _ -> new Count());
  }
}
