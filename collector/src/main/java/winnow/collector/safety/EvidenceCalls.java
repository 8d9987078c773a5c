package winnow.collector.safety;

import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.model.codec.Tag;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What a sweep asks its witnesses, and what they ask the partitions that own other ids. */
final class EvidenceCalls {
  private EvidenceCalls() {}

  /**
   * Asks for the evidence on a partition's share of a closed set, at or past the viewpoint's
   * position. The first such request makes the copy a witness.
   */
  @RequestId(value = 0x367a9c68e61769deL, cost = Cost.PROMPT)
  record Report(int partition, Viewpoint view, long sweep) implements Request<Testimony> {}

  /** The answer to a {@link Report}. */
  sealed interface Testimony {
    WitnessProgress progress();
  }

  /** The witness is still reading. Ask again. */
  @Tag(0)
  record Pending(WitnessProgress progress) implements Testimony {}

  @Tag(1)
  record Reported(Evidence evidence, WitnessProgress progress) implements Testimony {}

  /** Tells a witness that another has finished first. It stops reading, and forgets the set. */
  @RequestId(value = 0x7be4c0915ad3f268L, cost = Cost.PROMPT)
  record Excuse(int partition, long sweep) implements Request<Request.Done> {}

  /** Asks which of these ids the sweep never condemned, and no other has reclaimed. */
  @RequestId(value = 0x42266245bddf1bc5L, cost = Cost.PROMPT)
  record FindOutsiders(int partition, long position, long sweep, long horizon, IdSet ids)
      implements Request<Found> {}

  /** Asks which of these ids are members of the sweep's set. */
  @RequestId(value = 0xd4e256e44f275fa2L, cost = Cost.PROMPT)
  record FindMembers(int partition, long position, long sweep, IdSet ids)
      implements Request<Found> {}

  record Found(IdSet ids) {}
}
