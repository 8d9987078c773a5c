package winnow.audit;

import winnow.model.IdSet;
import winnow.replica.Cluster;
import winnow.runtime.Loop;

/** What the mark of a build has found, of which the new copies must learn. */
sealed interface FoundGarbage permits OldGarbage, LostMarks {
  /** How many objects the root reached, itself included. */
  long reachable();

  IdSet dangling();

  /** In a fiber, once the copies have passed their audit. It may be repeated. */
  void log(Cluster cluster, Loop loop, AuditTuning tuning);
}
