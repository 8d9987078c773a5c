package winnow.simulator.mutant;

/** The kinds of edit, and the files that several lists of mutants edit. */
final class Edits {
  static final String VISIT = "store/freeing/RegionRewrite";
  static final String RECENT = "ledger/leader/commit/RecentChanges";
  static final String SWEEPS = "ledger/leader/reclaim/OpenSweeps";
  static final String GATE = "gate/SweepGate";
  static final String SPREAD_FLOOD = "collector/search/spread/DistributedWalk";
  static final String INDEX = "collector/index/Index";
  static final String COMMIT_APPLIER = "collector/index/CommitApplier";
  static final String SUSPECT_APPLIER = "collector/index/SuspectApplier";
  static final String JUDGE = "collector/judge/Judge";
  static final String SLOTS = "collector/search/Slots";
  static final String LOWERING = "collector/search/Lowering";

  private Edits() {}

  static Mutant.Edit swap(String file, String old, String replacement) {
    return new Mutant.Edit(file, old, replacement);
  }

  static Mutant.Edit never(String file, String condition) {
    return swap(file, condition, "false");
  }

  static Mutant.Edit drop(String file, String statement) {
    return swap(file, statement, "");
  }
}
