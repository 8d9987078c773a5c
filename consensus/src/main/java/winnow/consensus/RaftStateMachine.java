package winnow.consensus;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Consensus.Place;

/**
 * Ratis's state machine. It keeps no state: it joins pieces into entries and hands them on, and its
 * snapshot is only the place that the ledger has saved.
 */
final class RaftStateMachine extends BaseStateMachine {
  /** How much may wait for the ledger's loop, in KiB. */
  private static final int BACKLOG_KIB = 16 << 10;

  private final Events events;
  private final LogFolder folder;
  private final BooleanSupplier mayAppend;
  private final Semaphore backlog = new Semaphore(BACKLOG_KIB);
  private final List<LogEntryProto> pieces = new ArrayList<>();
  private volatile Place saved;
  private long newestTerm;

  RaftStateMachine(Place saved, Events events, LogFolder folder, BooleanSupplier mayAppend) {
    this.saved = saved;
    this.events = events;
    this.folder = folder;
    this.mayAppend = mayAppend;
    if (!saved.equals(Place.START)) {
      setLastAppliedTermIndex(Terms.termIndex(saved));
    }
  }

  Place saved() {
    return saved;
  }

  void saved(Place place) {
    saved = place;
  }

  Place applied() {
    return Terms.place(getLastAppliedTermIndex());
  }

  /** Lets Ratis's thread finish without the loop. */
  void stopWaiting() {
    backlog.release(Integer.MAX_VALUE / 2);
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    Place place = saved;
    return place.equals(Place.START)
        ? null
        : new FileListSnapshotInfo(List.of(), place.term(), place.index());
  }

  /** Runs under the server's lock, on the appending thread, just before the term is stamped. */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext append) throws IOException {
    if (!mayAppend.getAsBoolean()) {
      throw new StateMachineException("the entry's term has ended", false);
    }
    return append;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto piece = transaction.getLogEntry();
    updateLastAppliedTermIndex(piece.getTerm(), piece.getIndex());
    if (EntryChunks.firstIndex(piece) == piece.getIndex()) {
      // What is left belongs to an entry whose leader fell before its last piece.
      pieces.clear();
    }
    pieces.add(piece);
    if (EntryChunks.endsEntry(piece)) {
      deliver(new Place(piece.getTerm(), piece.getIndex()), EntryChunks.join(pieces));
      pieces.clear();
    }
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  private void deliver(Place place, byte[] entry) {
    int kib = Math.min(BACKLOG_KIB, 1 + entry.length / 1024);
    backlog.acquireUninterruptibly(kib);
    events.committed(place, entry, () -> backlog.release(kib));
  }

  /** Each term opens with a configuration entry, whose commit makes its leader ready. */
  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto peers) {
    newestTerm = term;
    events.listed(index, RaftPeers.listIn(peers));
  }

  @Override
  public void notifyLeaderReady() {
    events.elected(newestTerm);
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> unfinished) {
    events.deposed();
  }

  /** The log's writer calls this before each fsync, and fails the log if it fails. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      folder.syncNewSegment();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    events.diskFailed(cause);
  }
}
