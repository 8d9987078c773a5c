package winnow.consensus;

import org.apache.ratis.protocol.RaftPeerId;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus.Place;

/** What a running Ratis server tells its owner, from any thread. */
interface Events {
  /** In order. Call {@code done} once the entry has been handled: delivery waits for that. */
  void committed(Place place, byte[] entry, Runnable done);

  /** In order with the entries. */
  void listed(long index, LedgerMembers members);

  /** Every entry of earlier terms has been reported. */
  void elected(long term);

  void deposed();

  /** This member's state cannot be brought up to date by the leader's log. */
  void needsStateOf(RaftPeerId leader);

  /** A part of the log could not be read back. */
  void damaged();

  /** A write or an fsync failed. */
  void diskFailed(Throwable cause);
}
