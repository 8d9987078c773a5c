package winnow.collector.safety;

import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.message.Request;

/** What a sweep asks the partitions about the set that it has condemned. */
final class EvidenceCalls {
  private EvidenceCalls() {}

  /** Reads the members' rows, and watches them for uses from then on. */
  record Examine(int partition, Viewpoint view, long sweep, IdSet ids)
      implements Request<Examined> {}

  /** Referrers among the partition's own examined ids are left out. */
  record Examined(IdSet referrers) {}

  /** Refused unless this copy has examined all the partition's {@code examined} members. */
  record Report(int partition, long position, long sweep, long examined)
      implements Request<Reported> {}

  /**
   * A partition's share of the set, as it is now.
   *
   * @param members how many the log has condemned and not spared
   * @param bytes counts the bodies of the members that are unused and not withdrawn
   */
  record Reported(long members, IdSet used, IdSet reclaimed, long bytes) {}

  /** Reads the rows of members that are about to be spared. Refused as a {@link Report} is. */
  record Withdraw(int partition, Viewpoint view, long sweep, long examined, IdSet ids)
      implements Request<Withdrawn> {}

  record Withdrawn(IdSet referents, long bytes) {}
}
