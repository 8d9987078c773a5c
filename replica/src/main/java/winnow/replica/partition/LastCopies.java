package winnow.replica.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.replica.MemoryUse;
import winnow.replica.ReplicaKind;
import winnow.replica.RescueCalls;
import winnow.replica.partition.generation.Generation;
import winnow.replica.partition.generation.SavedCopy;
import winnow.runtime.Damaged;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * Generations that this node no longer serves may hold the last sound copy of a body. So before
 * they are deleted, the copies that replace them get every body that they lack and these have.
 *
 * @param loop that of the fiber which calls
 * @param folders none of them is open
 */
record LastCopies(Lane<?> lane, Loop loop, List<Generation> folders) {
  private static final Logger LOG = LoggerFactory.getLogger(LastCopies.class);
  private static final long CALL_TIMEOUT_MS = 20_000;

  /** Bodies are held as they were read, as they are sent, and by a receiver on this node. */
  private static final int COPIES = 6;

  /** In a fiber. False if one of the copies at these addresses did not see it through. */
  boolean handOverTo(List<String> addresses) {
    Optional<ReplicaKind.BodyFinder> finder = lane.kind().bodyFinder();
    if (finder.isEmpty() || folders.isEmpty()) {
      return true;
    }
    try {
      addresses.forEach(address -> handOver(address, finder.get()));
      return true;
    } catch (Unavailable e) {
      LOG.info("The old data of partition {} is kept for now: {}", partition(), e.getMessage());
      return false;
    }
  }

  private void handOver(String address, ReplicaKind.BodyFinder finder) {
    for (var from = new RescueCalls.Wanted(0, 0); ; ) {
      var request = new RescueCalls.ListDamaged(partition(), from);
      var damaged = lane.network().call(address, request, CALL_TIMEOUT_MS).await();
      if (damaged.bodies().isEmpty()) {
        return;
      }
      lane.memory()
          .inTurn(
              loop,
              MemoryUse.BACKGROUND,
              COPIES * damaged.bytes(),
              () -> offer(address, damaged.bodies(), finder));
      RescueCalls.Wanted last = damaged.bodies().getLast();
      from = new RescueCalls.Wanted(last.id(), last.version() + 1);
    }
  }

  private boolean offer(
      String address, List<RescueCalls.Wanted> wanted, ReplicaKind.BodyFinder finder) {
    List<RescueCalls.Found> found = loop.offload(() -> find(wanted, finder)).await();
    if (!found.isEmpty()) {
      var offer = new RescueCalls.Offer(partition(), lane.self().name(), found);
      lane.network().call(address, offer, CALL_TIMEOUT_MS).await();
    }
    return true;
  }

  /** Blocks. It leaves no table open, since the fiber that waits for it may never run again. */
  private List<RescueCalls.Found> find(
      List<RescueCalls.Wanted> wanted, ReplicaKind.BodyFinder finder) {
    List<RescueCalls.Found> found = new ArrayList<>();
    List<RescueCalls.Wanted> left = new ArrayList<>(wanted);
    for (Generation folder : folders) {
      try {
        folder.whileOpen(opened -> found.addAll(finder.find(SavedCopy.of(opened), left)));
      } catch (Damaged e) {
        // Without its rows, nothing says which bytes are whose.
      }
      found.forEach(it -> left.remove(it.which()));
    }
    return found;
  }

  private int partition() {
    return folders.getFirst().partition();
  }
}
