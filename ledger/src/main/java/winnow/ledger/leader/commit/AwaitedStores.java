package winnow.ledger.leader.commit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import winnow.model.Role;
import winnow.model.message.Heartbeat;

/**
 * The stores that were the last to serve a partition which has no serving copy. It cannot be read
 * until one of them has applied all that was admitted meanwhile, so their disks still count.
 */
final class AwaitedStores {
  private final Map<Integer, List<Heartbeat>> lastServers = new TreeMap<>();

  /** Takes the reports of the nodes that are up, and adds the last ones of awaited stores. */
  List<Heartbeat> addedTo(List<Heartbeat> up) {
    Map<Integer, List<Heartbeat>> servers = new TreeMap<>();
    Set<String> heard = new HashSet<>();
    for (Heartbeat node : up) {
      for (Heartbeat.Progress copy : node.replicas()) {
        heard.add(node.member().name());
        if (copy.serving() && node.member().role() == Role.STORE) {
          servers.computeIfAbsent(copy.partition(), _ -> new ArrayList<>()).add(node);
        }
      }
    }
    lastServers.putAll(servers);
    List<Heartbeat> all = new ArrayList<>(up);
    lastServers.values().stream()
        .flatMap(List::stream)
        .filter(it -> !heard.contains(it.member().name()))
        .forEach(all::add);
    return all;
  }
}
