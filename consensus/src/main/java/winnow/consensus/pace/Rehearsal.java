package winnow.consensus.pace;

import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import winnow.model.message.Cost;
import winnow.model.message.Dispensable;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Finds out how long a follower would take to commit so many bytes if it led. It sends them to the
 * other followers, and adds the time that each has lately needed to save entries.
 *
 * <p>The leader is left out. Its log is the longest, so it would vote for nobody, and the others
 * must be a majority without it.
 */
final class Rehearsal {
  static final long TIMEOUT_MS = 1_000;

  /** More than a jumbo frame, so that a path which drops large packets fails. */
  private static final int LEAST_BYTES = 16 << 10;

  /** The time for more is scaled up from this, which can only make the follower seem slower. */
  private static final int MOST_BYTES = 256 << 10;

  @Dispensable
  @RequestId(value = 0x3f9b6d21c8e4a705L, cost = Cost.PROMPT)
  record Carry(byte[] filler) implements Request<Estimate> {}

  record Estimate(long millis) {}

  private final Loop loop;
  private final Network network;
  private final IntSupplier members;
  private final BooleanSupplier mayVote;
  private final LongSupplier savingMs;

  Rehearsal(
      Loop loop,
      Network network,
      IntSupplier members,
      BooleanSupplier mayVote,
      LongSupplier savingMs) {
    this.loop = loop;
    this.network = network;
    this.members = members;
    this.mayVote = mayVote;
    this.savingMs = savingMs;
  }

  void serve() {
    network.serve(Carry.class, _ -> new Estimate(ownSavingMs()));
  }

  /** In a fiber. Throws {@link Unavailable} if this member would commit nothing. */
  Estimate run(Collection<String> otherFollowers, long bytes) {
    List<Promise<Long>> calls =
        otherFollowers.stream().map(peer -> loop.fork(() -> timeCopyTo(peer, bytes))).toList();
    calls.forEach(call -> call.doneWithin(TIMEOUT_MS));
    long majorityMs =
        calls.stream()
            .filter(Promise::succeeded)
            .map(Promise::await)
            .sorted()
            .skip(members.getAsInt() / 2 - 1)
            .findFirst()
            .orElseThrow(() -> new Unavailable("too few other followers answer this one"));
    return new Estimate(Math.max(majorityMs, ownSavingMs()));
  }

  private long timeCopyTo(String peer, long bytes) {
    int sent = Math.clamp(bytes, LEAST_BYTES, MOST_BYTES);
    long began = loop.nanos();
    Estimate saving = network.call(peer, new Carry(new byte[sent]), TIMEOUT_MS).await();
    double sendingMs = (loop.nanos() - began) / 1e6;
    return (long) (sendingMs * Math.max(1, (double) bytes / sent)) + saving.millis();
  }

  private long ownSavingMs() {
    if (!mayVote.getAsBoolean()) {
      throw new Unavailable("this ledger member has not caught up");
    }
    return savingMs.getAsLong();
  }
}
