package winnow.model.message;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A heartbeat as it travels. The counters' names are most of its bytes, so a message lists them
 * once for all its heartbeats.
 *
 * @param rest the heartbeat without its counters
 * @param names for each of {@code values}, a position in the message's list
 */
public record PackedHeartbeat(Heartbeat rest, int[] names, long[] values) {
  /** Adds the names that are new to {@code positions}. */
  static PackedHeartbeat of(Heartbeat beat, Map<String, Integer> positions) {
    int[] names = new int[beat.counters().size()];
    long[] values = new long[names.length];
    for (int i = 0; i < names.length; i++) {
      Heartbeat.Counter counter = beat.counters().get(i);
      names[i] = positions.computeIfAbsent(counter.name(), _ -> positions.size());
      values[i] = counter.value();
    }
    return new PackedHeartbeat(beat.withCounters(List.of()), names, values);
  }

  Heartbeat unpack(List<String> allNames) {
    List<Heartbeat.Counter> counters = new ArrayList<>(names.length);
    for (int i = 0; i < names.length; i++) {
      counters.add(new Heartbeat.Counter(allNames.get(names[i]), values[i]));
    }
    return rest.withCounters(counters);
  }
}
