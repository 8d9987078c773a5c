package winnow.store.repair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.StoreCalls;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.store.objects.Header;

/**
 * One request for a body to every copy of the partition. This copy is asked too, since a read that
 * failed may succeed the second time. A peer learns of damage of its own by being asked.
 */
final class PeerBodies {
  /** What the copies made of it. */
  sealed interface Outcome {}

  record Sound(byte[] bytes, String source) implements Outcome {}

  /** This copy is behind, and is about to free that version too. */
  record Freed(String by) implements Outcome {}

  /** All that answered have it damaged. With none silent, it is lost. */
  record Missing(List<Topology.Node> silent) implements Outcome {}

  private static final Comparator<Topology.Node> UP_FIRST =
      Comparator.comparing(node -> !node.up());

  private final Replica replica;
  private final Header header;
  private final long deadlineMs;
  private final List<Topology.Node> copies;
  private final List<Promise<StoreCalls.Fetched>> answers;

  /** Sends the requests. */
  PeerBodies(Replica replica, Header header, long timeoutMs) {
    this.replica = replica;
    this.header = header;
    deadlineMs = replica.loop().millis() + timeoutMs;
    copies = replica.cluster().topology().copies(Role.STORE, replica.partition());
    var request = new StoreCalls.FetchBody(replica.partition(), header.id(), header.version());
    answers =
        copies.stream()
            .map(copy -> replica.network().call(copy.member().address(), request, timeoutMs))
            .toList();
  }

  /** In a fiber. It does not wait for copies that are down if one that is up has the body. */
  Outcome await() {
    List<Topology.Node> silent = new ArrayList<>();
    List<String> freed = new ArrayList<>();
    for (Topology.Node copy : copies.stream().sorted(UP_FIRST).toList()) {
      Promise<StoreCalls.Fetched> answer = answers.get(copies.indexOf(copy));
      long waitMs = Math.max(0, deadlineMs - replica.loop().millis());
      if (!answer.doneWithin(waitMs) || !answer.succeeded()) {
        silent.add(copy);
      } else if (answer.await().freed()) {
        freed.add(copy.member().name());
      } else if (header.body().matches(answer.await().body())) {
        return new Sound(answer.await().body(), copy.member().name());
      }
    }
    return freed.isEmpty() ? new Missing(silent) : new Freed(freed.getFirst());
  }
}
