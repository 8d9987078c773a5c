package winnow.testkit.measure;

import java.util.HashMap;
import java.util.Map;
import winnow.v1.StatusReply;

/** Adds up how the nodes' counters grow from status to status, also when a node restarts. */
public final class CounterGrowth {
  /** A node, by its name and role. */
  record Source(String name, String role) {}

  private final Map<String, Map<Source, Long>> last = new HashMap<>();
  private final Map<String, Map<Source, Long>> growth = new HashMap<>();

  /** Growth counts from this status. */
  CounterGrowth(StatusReply first) {
    add(first);
    growth.clear();
  }

  void add(StatusReply status) {
    for (StatusReply.Node node : status.getNodesList()) {
      var source = new Source(node.getName(), node.getRole());
      node.getCountersMap().forEach((counter, now) -> add(source, counter, now));
    }
  }

  Map<Source, Long> of(String counter) {
    return growth.getOrDefault(counter, Map.of());
  }

  private void add(Source source, String counter, long now) {
    Map<Source, Long> known = last.computeIfAbsent(counter, _ -> new HashMap<>());
    long then = known.getOrDefault(source, 0L);
    known.put(source, now);
    growth
        .computeIfAbsent(counter, _ -> new HashMap<>())
        .merge(source, now < then ? now : now - then, Long::sum);
  }
}
