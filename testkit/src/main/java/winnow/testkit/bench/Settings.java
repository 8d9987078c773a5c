package winnow.testkit.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Shape;
import winnow.testkit.graph.layout.Layout;

/**
 * A run's options, with the scenario's defaults filled in.
 *
 * @param objects in the library that editors work on
 * @param bodies of that library
 * @param duration of each measured phase
 * @param patience how long after a window's end the run waits for space
 */
public record Settings(
    long seed,
    long objects,
    Graph graph,
    Bodies.Sizes bodies,
    int rate,
    int connections,
    Duration warmUp,
    Duration duration,
    Duration patience,
    Trouble trouble,
    boolean audit) {
  /**
   * The scenario's own graph, such as the subtree of a burst.
   *
   * @param live the live objects that lie among it, for each of its own
   * @param subtree the shape of a large subtree
   * @param imports whether a scenario that opens with the graph imports it, and commits no part
   * @param repository the git repository whose objects the scenario of that name takes
   */
  public record Graph(
      long size,
      Layout layout,
      double live,
      Shape subtree,
      Bodies.Sizes bodies,
      boolean imports,
      Path repository) {
    public Graph(
        long size,
        Layout layout,
        double live,
        Shape subtree,
        Bodies.Sizes bodies,
        boolean imports) {
      this(size, layout, live, subtree, bodies, imports, Path.of("."));
    }

    public Graph {
      require("size", size, 0, 2_000_000_000);
      require("live", (long) Math.ceil(live), 0, 100);
    }
  }

  /**
   * What happens to a detached subtree's sweep.
   *
   * @param victims killed together, again and again, from a burst's detach until its space is back
   * @param relinkAfter from the detach until re-links start; half of the window if absent
   * @param outages how many to wait for after a burst
   * @param rebuilds whether the index is rebuilt after an audit under load
   */
  public record Trouble(
      List<Victim> victims,
      Duration killEvery,
      Optional<Duration> relinkAfter,
      int outages,
      boolean rebuilds) {
    public Trouble {
      require("kill-every", killEvery.toSeconds(), 1, 86_400);
      require("outages", outages, 0, 100);
    }
  }

  public Settings {
    require("objects", objects, 1_000, 20_000_000);
    require("rate", rate, 0, 1_000_000);
    require("connections", connections, 1, 20_000);
  }

  long size() {
    return graph.size();
  }

  private static void require(String option, long value, long least, long most) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          "--%s is %d, but must be from %d to %d".formatted(option, value, least, most));
    }
  }
}
