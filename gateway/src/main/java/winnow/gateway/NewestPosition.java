package winnow.gateway;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import winnow.ledger.CoalescedCall;
import winnow.ledger.CommitCalls;
import winnow.ledger.state.LedgerState;
import winnow.model.message.LedgerCalls.Newest;
import winnow.runtime.Loop;

/**
 * Asks the ledger where the log ends, and when some objects last changed, once for many callers.
 */
public final class NewestPosition {
  /**
   * The end of the log.
   *
   * @param settled for each id asked about, a position since which it has not changed
   */
  public record Located(Newest newest, IntToLongFunction settled, LedgerState.Import lastImport) {}

  private final Loop loop;
  private final TermPoll terms;
  private final int maxIds;
  private final CoalescedCall<CommitCalls.Changes> rounds;
  private final LongArrayList unsentIds = new LongArrayList();
  private long known;
  private long askedMs;
  private CommitCalls.@Nullable Changes lastAnswer;

  NewestPosition(Loop loop, TermPoll terms, GatewayTuning tuning, DoubleSupplier machineLoad) {
    maxIds = tuning.locatedIds();
    this.loop = loop;
    this.terms = terms;
    rounds = new CoalescedCall<>(loop, machineLoad, this::send);
  }

  /** In a fiber. */
  public Newest ask() {
    return rounds.await().newest();
  }

  /** In a fiber. */
  public Located locate(long[] ids) {
    if (ids.length > maxIds) {
      CommitCalls.Changes end = rounds.await();
      return new Located(end.newest(), _ -> end.appended(), end.lastImport());
    }
    int first = unsentIds.size();
    unsentIds.addElements(first, ids);
    CommitCalls.Changes changes = rounds.await();
    return new Located(changes.newest(), i -> changes.settled()[first + i], changes.lastImport());
  }

  /** The newest committed position that this loop has heard of. */
  public long known() {
    return known;
  }

  /** Whether the last answer is to a question that was put at most so long ago. */
  public boolean isYoungerThan(long millis) {
    return loop.millis() - askedMs <= millis;
  }

  public Optional<CommitCalls.Changes> lastAnswer() {
    return Optional.ofNullable(lastAnswer);
  }

  public void heardOf(long position) {
    known = Math.max(known, position);
  }

  private CommitCalls.Changes send() {
    long[] ids = unsentIds.toLongArray();
    unsentIds.clear();
    long sentMs = loop.millis();
    CommitCalls.Changes changes = terms.changes(ids);
    askedMs = sentMs;
    heardOf(changes.newest().position());
    lastAnswer = changes;
    return changes;
  }
}
