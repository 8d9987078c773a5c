package winnow.replica.rebuild;

import java.util.List;
import java.util.function.BooleanSupplier;
import winnow.model.log.JudgeRecord;
import winnow.model.message.BuildCalls;

/** The audit's part in one attempt to build the index. */
public interface BuildAudit {
  /** Begins one. It looks for the old garbage at once, for as long as that is wanted. */
  interface Starter {
    BuildAudit start(BuildCalls.Build build, int takeovers, BooleanSupplier wanted);
  }

  /** What is to become of the attempt. */
  enum Result {
    KEEP,
    /** The stores have lost its checkpoints. */
    BUILD_AGAIN,
    /** It is wrong, perhaps for what the window's old versions hold. */
    BUILD_WITHOUT_WINDOW
  }

  /**
   * In a fiber: the marks that the partitions of a partial build had, in batches. Throws
   * Unavailable if they cannot all be told.
   */
  List<JudgeRecord.Verdict> lostMarks();

  /** Whether it knows by now that the attempt must be {@link Result#BUILD_AGAIN built again}. */
  boolean hasLostItsCheckpoints();

  /** In a fiber, once the copies are written. Throws Unavailable if it should be tried again. */
  Result check();

  /** In a fiber, if the attempt is kept: marks and queues the old garbage. It may be repeated. */
  void logOldGarbage();
}
