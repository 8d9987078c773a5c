package winnow.collector.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Request;
import winnow.replica.Replica;

/** Where to read about the commits after one TID, and through that of the view's lens. */
record RowSource(
    Replica replica, IndexClient copies, CollectorTuning limits, Viewpoint view, long after) {
  /** In a fiber: one round of calls. The replies are in the questions' order. */
  <R extends JudgeCalls.Answer, Q extends JudgeCalls.Question & Request<R>> List<R> ask(
      List<Q> questions) {
    return Round.<R, Q>ask(this, questions);
  }

  /** In a fiber: one round, in which each partition is asked about its share of the ids. */
  <R extends JudgeCalls.Answer, Q extends JudgeCalls.Question & Request<R>> List<R> askEach(
      IdSet ids, BiFunction<Integer, IdSet, Q> question) {
    List<Q> questions = new ArrayList<>();
    ids.byPartition(replica.partitions())
        .forEach((to, share) -> questions.add(question.apply(to, share)));
    return Round.<R, Q>ask(this, questions);
  }

  Viewpoint asOf(long tid) {
    return view.through(new Lens(Lens.Side.PAST, tid, 0));
  }

  /** For about so many of a wide row's references at a TID, from an id on. */
  JudgeCalls.GetLinks forPage(long id, boolean ofReferrers, long tid, long from, int limit) {
    int partition = Ids.partition(id, replica.partitions());
    return new JudgeCalls.GetLinks(partition, asOf(tid), id, ofReferrers, from, limit);
  }
}
