package winnow.platform.net;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/** The connections that have not shown who they are, by the host that they come from. */
final class Strangers<S> {
  private final Map<S, Host> hostOf = new HashMap<>();
  private final Map<String, Host> hosts = new HashMap<>();
  private final NavigableSet<Host> busiestFirst =
      new TreeSet<>(
          Comparator.<Host>comparingInt(it -> -it.sockets.size())
              .thenComparingLong(it -> it.arrival));
  private long arrivals;

  void add(S socket, String address) {
    Host host = hosts.computeIfAbsent(address, Host::new);
    busiestFirst.remove(host);
    host.sockets.add(socket);
    busiestFirst.add(host);
    hostOf.put(socket, host);
  }

  void remove(S socket) {
    Host host = hostOf.remove(socket);
    if (host == null) {
      return;
    }
    busiestFirst.remove(host);
    host.sockets.remove(socket);
    if (host.sockets.isEmpty()) {
      hosts.remove(host.address);
    } else {
      busiestFirst.add(host);
    }
  }

  /** Takes the oldest of the host that has the most, so a flood closes only its own. */
  S removeOne() {
    S oldest = busiestFirst.first().sockets.getFirst();
    remove(oldest);
    return oldest;
  }

  int size() {
    return hostOf.size();
  }

  private final class Host {
    final String address;
    final long arrival = arrivals++;
    final SequencedSet<S> sockets = new LinkedHashSet<>();

    Host(String address) {
      this.address = address;
    }
  }
}
