package winnow.model.log;

/** Anything that the log holds. Stores and index replicas are deterministic functions of these. */
public sealed interface LogRecord
    permits Commit, CommitPart, Replayed, Notice, SweepRecord, CollectorRecord, LedgerRecord {}
