package winnow.audit;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.List;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** Logs the pieces that a verdict of a build will adopt. */
record Pieces(Cluster cluster, Loop loop, long attempt) {
  private static final int COMMITS_AT_ONCE = 16;

  /** In a fiber. Each list has the groups of one commit. */
  void log(Collection<List<Orphans>> commits) {
    for (List<List<Orphans>> some : Iterables.partition(commits, COMMITS_AT_ONCE)) {
      Promise.awaitAll(some.stream().map(groups -> loop.fork(() -> logCommit(groups))).toList());
    }
  }

  private boolean logCommit(List<Orphans> groups) {
    for (Orphans group : groups) {
      for (IdSet rest = group.ids().copy(); !rest.isEmpty(); ) {
        IdSet ids = Mark.takePiece(rest, Integer.MAX_VALUE);
        var some = new Orphans(group.commit(), group.top(), ids);
        cluster.submit(new JudgeRecord.Piece(attempt, some, new IdSet(), List.of()));
      }
    }
    return true;
  }
}
