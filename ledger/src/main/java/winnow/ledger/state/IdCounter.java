package winnow.ledger.state;

import winnow.model.IdLine;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;

/** The counter that object ids come from, and where it last jumped. */
final class IdCounter {
  private long next;
  private boolean gaveAny;
  private LedgerRecord.SkipIds lastSkip;

  IdCounter(SavedState saved) {
    next = saved.nextId();
    gaveAny = saved.gaveIds();
    lastSkip = saved.lastSkip();
  }

  void apply(LedgerRecord.Allocate allocate) {
    next = allocate.nextId();
    gaveAny = true;
  }

  void apply(LedgerRecord.SkipIds skip) {
    lastSkip = skip;
    next = skip.nextId();
  }

  void apply(LedgerRecord.Epoch epoch) {
    next = epoch.nextId();
  }

  /** Jumps past the ids of an import that ends at {@code tid}. */
  void apply(long tid, Notice.Base base) {
    apply(new LedgerRecord.SkipIds(Math.max(next, base.nextId()), tid));
  }

  /** It goes through where the ids last jumped, or else as if they had at the founding. */
  IdLine line(long founded) {
    return lastSkip.nextId() == 0
        ? new IdLine(next, founded)
        : new IdLine(lastSkip.nextId(), lastSkip.wallMicros());
  }

  long next() {
    return next;
  }

  boolean gaveAny() {
    return gaveAny;
  }

  LedgerRecord.SkipIds lastSkip() {
    return lastSkip;
  }
}
