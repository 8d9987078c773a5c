package winnow.gate;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.model.log.SweepRecord;

/**
 * What one sweep has condemned: all of it on the ledger, and one partition's share on a copy. Only
 * {@link OpenSets} changes it, and callers must not change the sets that it returns.
 */
public final class OpenSet {
  private final long sweep;
  private final long horizon;
  private final IdSet condemned;
  private final IdSet spared;
  private SweepRecord.@Nullable Close close;
  private long closedAt;
  private long newestRecord;
  private long executedAt;

  OpenSet(long sweep, long horizon) {
    this(sweep, horizon, new IdSet(), new IdSet());
  }

  private OpenSet(long sweep, long horizon, IdSet condemned, IdSet spared) {
    this.sweep = sweep;
    this.horizon = horizon;
    this.condemned = condemned;
    this.spared = spared;
  }

  public long sweep() {
    return sweep;
  }

  /** The set may go once the floor has reached this TID, if no member was used after it. */
  public long horizon() {
    return horizon;
  }

  /** No member's window ends before this TID's does. It is 0 for a set without a horizon. */
  public long due() {
    return close == null || close.handover().due() == 0 ? horizon : close.handover().due();
  }

  /** Every id that was ever condemned, spared ones too. From the Execute on, only the members. */
  public IdSet condemned() {
    return condemned;
  }

  public IdSet spared() {
    return spared;
  }

  public long members() {
    return condemned.size() - (executedAt == 0 ? spared.size() : 0);
  }

  public boolean hasMember(long id) {
    return condemned.contains(id) && !spared.contains(id);
  }

  /** A new set of those of the ids that are members. */
  public IdSet membersAmong(IdSet ids) {
    IdSet found = ids.and(condemned);
    return spared.isEmpty() ? found : found.without(spared);
  }

  /** Empty while ids may still be added. */
  public Optional<SweepRecord.Close> close() {
    return Optional.ofNullable(close);
  }

  public long closedAt() {
    return closedAt;
  }

  public long newestRecord() {
    return newestRecord;
  }

  /** The TID of its Execute, or 0. */
  public long executedAt() {
    return executedAt;
  }

  void apply(long tid, SweepRecord record) {
    newestRecord = tid;
    switch (record) {
      case SweepRecord.Condemn condemn -> condemned.addAll(condemn.ids());
      case SweepRecord.Spare spare -> spared.addAll(spare.ids().and(condemned));
      case SweepRecord.Close closing -> {
        close = closing;
        closedAt = tid;
      }
      case SweepRecord.Execute _ -> {
        if (!spared.isEmpty()) {
          condemned.removeAll(spared);
        }
        executedAt = tid;
      }
      case SweepRecord.Seal _, SweepRecord.Unseal _, SweepRecord.End _ -> {}
    }
  }

  OpenSet copy() {
    OpenSet copy = new OpenSet(sweep, horizon, condemned.copy(), spared.copy());
    copy.close = close;
    copy.closedAt = closedAt;
    copy.newestRecord = newestRecord;
    return copy;
  }
}
