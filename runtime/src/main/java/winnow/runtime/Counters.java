package winnow.runtime;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import winnow.model.message.Heartbeat;

/** A node's named figures. They travel with its heartbeat. Thread-safe. */
public final class Counters {
  private final Map<String, LongAdder> counters = new ConcurrentSkipListMap<>();

  /** The counter with this snake_case name. Hot paths keep the result. */
  public LongAdder get(String name) {
    return counters.computeIfAbsent(name, _ -> new LongAdder());
  }

  public List<Heartbeat.Counter> read() {
    return counters.entrySet().stream()
        .map(entry -> new Heartbeat.Counter(entry.getKey(), entry.getValue().sum()))
        .toList();
  }
}
