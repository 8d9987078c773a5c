package winnow.consensus;

import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import winnow.consensus.restart.Condition;
import winnow.consensus.restart.MemberStatus;
import winnow.consensus.restart.Participant;
import winnow.consensus.restart.Seat;
import winnow.runtime.Addressing;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** The open log and the member's file, as the restart rule sees them. */
record RatisParticipant(
    Loop loop,
    Supplier<OpenLog> log,
    MemberFile member,
    Addressing addressing,
    ToLongFunction<byte[]> databaseOf,
    Runnable reopen)
    implements Participant {
  private static final long COMMIT_TIMEOUT_MS = 3000;

  /** The cluster version from which members tell each other of a restore. */
  private static final int RESTORED_SINCE = 7;

  @Override
  public MemberStatus standing(boolean proven) {
    OpenLog open = log.get();
    // Off the loop, because the log's lock is held while its writer's queue is full.
    return Blocking.await(
        loop,
        () -> {
          long database = addressing.database();
          long claimed =
              database != 0 ? database : open.firstEntry().map(databaseOf::applyAsLong).orElse(0L);
          return open.atRest(
              () -> {
                long term = open.term();
                return new MemberStatus(
                    member.seat(),
                    database,
                    claimed,
                    term,
                    open.last(),
                    member.condition(),
                    proven,
                    open.leads(term),
                    member.epochAbove(),
                    open.members(),
                    member.isRestored() && addressing.clusterVersion().current() >= RESTORED_SINCE);
              });
        });
  }

  @Override
  public Place durable() {
    return Blocking.await(loop, log.get()::durable);
  }

  @Override
  public void join(long database) {
    addressing.join(database);
  }

  @Override
  public void fence(long term, long epochAbove) {
    OpenLog open = log.get();
    Blocking.await(
        loop,
        () -> {
          member.raiseEpoch(epochAbove);
          open.fence(term);
          return true;
        });
  }

  @Override
  public Place commitFresh() {
    OpenLog open = log.get();
    long term = open.term();
    if (!open.leadsReadily(term)) {
      throw new Unavailable("this member does not lead");
    }
    Promise<Place> committed = new Promise<>();
    open.appends().appendOwn(term, place -> loop.execute(() -> committed.complete(place)));
    if (!committed.doneWithin(COMMIT_TIMEOUT_MS)) {
      throw new Unavailable("the leader cannot commit");
    }
    return committed.await();
  }

  @Override
  public void markWhole() {
    Blocking.await(
        loop,
        () -> {
          member.setCondition(Condition.WHOLE);
          return true;
        });
  }

  @Override
  public void markRestored() {
    Blocking.await(
        loop,
        () -> {
          member.setRestored(true);
          return true;
        });
  }

  @Override
  public void takeSeat(Seat seat) {
    var _ = log.get();
    Blocking.await(
        loop,
        () -> {
          member.setSeat(seat);
          return true;
        });
    reopen.run();
  }

  @Override
  public void refuseSettings() {
    throw member.wrongSeat(member.seat().toString());
  }

  @Override
  public void withdraw() {
    Blocking.await(loop, log.get()::withdraw);
  }
}
