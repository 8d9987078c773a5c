package winnow.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.LongPredicate;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import winnow.consensus.pace.LeaderPace;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Loop;
import winnow.runtime.Promise;

/** Carries one open log's events to the ledger's loop, until the first that ends its run. */
final class Dispatch implements Events {
  private final Loop loop;
  private final Consensus.Listener listener;
  private final LeaderPace pace;
  private final Promise<Boolean> ended = new Promise<>();
  private final LogRoom room;
  private volatile boolean outOfSpace;
  private LongPredicate leads = _ -> false;
  private long delivered;
  private long electedTerm;
  private long leadingTerm;
  private @Nullable RaftPeerId copySource;

  /**
   * @param delivered the newest index that the listener has; a reopened log repeats some
   */
  Dispatch(Loop loop, Consensus.Listener listener, LeaderPace pace, long delivered, LogRoom room) {
    this.room = room;
    this.loop = loop;
    this.listener = listener;
    this.pace = pace;
    this.delivered = delivered;
  }

  void attach(OpenLog log) {
    leads = log::leads;
    reviewRole();
  }

  long delivered() {
    return delivered;
  }

  /** Zero unless the listener believes that it leads. */
  long leadingTerm() {
    return leadingTerm;
  }

  /** Whose state to copy, if that is why the run ended. */
  @Nullable RaftPeerId copySource() {
    return copySource;
  }

  /** In a fiber. */
  boolean endsWithin(long millis) {
    return ended.doneWithin(millis);
  }

  /** Once true it stays so, since the log may have failed meanwhile. Any thread may call. */
  boolean ranOutOfSpace() {
    if (room.isExhausted()) {
      outOfSpace = true;
    }
    return outOfSpace;
  }

  void end() {
    ended.complete(true);
    reviewRole();
  }

  @Override
  public void committed(Place place, byte[] entry, Runnable done) {
    loop.execute(
        () -> {
          if (!ended.isDone() && place.index() > delivered) {
            if (place.term() > leadingTerm) {
              stopLeading();
            }
            delivered = place.index();
            pace.committed(place.term());
            listener.committed(place, entry);
          }
          done.run();
        });
  }

  @Override
  public void listed(long index, LedgerMembers members) {
    loop.execute(
        () -> {
          if (!ended.isDone() && index > delivered) {
            listener.listed(members);
          }
        });
  }

  @Override
  public void elected(long term) {
    loop.execute(
        () -> {
          electedTerm = term;
          reviewRole();
        });
  }

  @Override
  public void deposed() {
    loop.execute(this::reviewRole);
  }

  /** Ratis reports elections and depositions from different threads, so ask it how things stand. */
  private void reviewRole() {
    long term = !ended.isDone() && leads.test(electedTerm) ? electedTerm : 0;
    if (term != leadingTerm) {
      stopLeading();
      leadingTerm = term;
      if (term != 0) {
        listener.leading(term);
      }
    }
  }

  private void stopLeading() {
    if (leadingTerm != 0) {
      leadingTerm = 0;
      listener.following();
    }
  }

  @Override
  public void needsStateOf(RaftPeerId leader) {
    loop.execute(
        () -> {
          if (!ended.isDone()) {
            copySource = leader;
            end();
          }
        });
  }

  @Override
  public void damaged() {
    loop.execute(this::end);
  }

  /**
   * After a failed fsync nobody knows what the file holds, so it is never tried again. Only opening
   * the log anew makes it known.
   */
  @Override
  public void diskFailed(Throwable cause) {
    if (ranOutOfSpace()) {
      loop.execute(this::end);
      return;
    }
    loop.execute(
        () -> {
          throw new UncheckedIOException(
              new IOException("the ledger's log cannot be written; check the disk", cause));
        });
  }
}
