package winnow.ledger.leader.commit;

import java.util.BitSet;
import winnow.model.Ids;
import winnow.model.log.Commit;
import winnow.model.log.Write;

/** Says whose stores a commit gives work to. */
final class WrittenPartitions {
  private WrittenPartitions() {}

  static BitSet of(Commit commit, int partitions) {
    BitSet written = new BitSet(partitions);
    written.set(0, partitions, commit.isInParts());
    for (Write write : commit.writes()) {
      written.set(Ids.partition(write.id(), partitions));
    }
    return written;
  }
}
