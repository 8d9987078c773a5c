package winnow.replica.partition.copying;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import winnow.model.message.Api;
import winnow.model.message.Request;
import winnow.replica.MemoryUse;
import winnow.replica.ReplicaKind;
import winnow.replica.partition.Lane;
import winnow.replica.partition.Siblings.Sibling;
import winnow.runtime.Loop;
import winnow.runtime.Unavailable;

/**
 * Finds out whether peers that are all damaged have every row between them, by reading all that a
 * new copy would. Just trying is not safe: the old generation falls behind the log meanwhile, and
 * could never again serve a row that only it has.
 */
final class CopyRehearsal implements ReplicaKind.Source {
  private static final long CALL_TIMEOUT_MS = 20_000;
  private static final long ANSWER_BYTES = 2L * Api.MAX_COMMIT_BYTES;
  private static final long VALID_MS = 60_000;
  private static final long FIRST_REST_MS = 30_000;
  private static final long LONGEST_REST_MS = 3_600_000;

  /** A peer stops for 3 s whenever a client reads its damaged row. */
  private static final int ROUNDS = 4;

  private static final long BETWEEN_ROUNDS_MS = 2_000;

  private final Lane<?> lane;
  private final Loop loop;
  private final int partition;
  private List<String> addresses = List.of();
  private long validUntilMs = Long.MIN_VALUE;
  private long nextAtMs = Long.MIN_VALUE;
  private long restMs = FIRST_REST_MS;

  CopyRehearsal(Lane<?> lane, int partition) {
    this.lane = lane;
    this.loop = lane.loop();
    this.partition = partition;
  }

  /** Whether these peers have lately been shown to suffice. If not, that may be tried now. */
  boolean hasPassedWith(List<Sibling> peers) {
    Set<String> serving = peers.stream().map(Sibling::address).collect(Collectors.toSet());
    if (loop.millis() < validUntilMs) {
      return serving.containsAll(addresses);
    }
    if (peers.size() >= 2 && loop.millis() >= nextAtMs) {
      nextAtMs = Long.MAX_VALUE;
      addresses = peers.stream().map(Sibling::address).toList();
      loop.spawn(() -> rehearse(peers.getFirst().standing().position()));
    }
    return false;
  }

  private void rehearse(long position) {
    if (lane.kind().canBeFilledFrom(this, partition, position)) {
      validUntilMs = loop.millis() + VALID_MS;
      restMs = FIRST_REST_MS;
    }
    nextAtMs = loop.millis() + restMs;
    restMs = Math.min(2 * restMs, LONGEST_REST_MS);
  }

  @Override
  public <R> R ask(Request<R> request) {
    for (int round = 0; round < ROUNDS; round++) {
      for (String address : addresses) {
        try {
          return lane.memory()
              .inTurn(
                  loop,
                  MemoryUse.BACKGROUND,
                  ANSWER_BYTES,
                  () -> lane.network().call(address, request, CALL_TIMEOUT_MS).await());
        } catch (Unavailable e) {
          // Another may have those rows.
        }
      }
      loop.sleep(BETWEEN_ROUNDS_MS);
    }
    throw new Unavailable("no peer has some rows of partition " + partition);
  }
}
