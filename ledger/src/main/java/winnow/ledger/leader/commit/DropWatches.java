package winnow.ledger.leader.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import winnow.ledger.feed.DropHistory;
import winnow.ledger.leader.Sequencer;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.codec.Codec;
import winnow.model.log.Commit;

/** Tells the relinks that are being decided of each reference that is dropped meanwhile. */
final class DropWatches {
  private record Watch(long number, ReferenceSet references, IdSet dropped) {
    void note(DropHistory.Drop drop) {
      drop.note(references, place -> dropped.add(references.ids()[place]));
    }
  }

  private final Sequencer sequencer;
  private final List<Watch> watches = new ArrayList<>();
  private long begun;

  DropWatches(Sequencer sequencer) {
    this.sequencer = sequencer;
  }

  /**
   * In a fiber.
   *
   * @param inTheLog the objects to which applied commits have dropped one of the references
   * @param decide gets those too, in a set that grows with every commit that is admitted
   */
  <T> T watch(ReferenceSet references, Supplier<IdSet> inTheLog, Function<IdSet, T> decide) {
    Watch watch = new Watch(begun++, references, new IdSet());
    watches.add(watch);
    try {
      sequencer.confirm();
      watch.dropped().addAll(inTheLog.get());
      return decide.apply(watch.dropped());
    } finally {
      watches.removeIf(other -> other.number() == watch.number());
    }
  }

  void admitted(long tid, Supplier<Commit> commit) {
    if (!watches.isEmpty()) {
      DropHistory.Drop.of(tid, commit.get(), Codec.SCHEMA)
          .ifPresent(drop -> watches.forEach(it -> it.note(drop)));
    }
  }
}
