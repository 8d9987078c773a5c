package winnow.backup.continuous;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import winnow.ledger.CommitMemory;
import winnow.ledger.StandbyCalls;
import winnow.model.IdSet;
import winnow.model.Standby;
import winnow.model.log.LedgerRecord.Followed;
import winnow.model.log.Replayed;
import winnow.model.message.Request;
import winnow.transfer.TransferFailure;

/**
 * One follower's steps in a standby's log. Each says how far the standby has then got, so a
 * follower keeps nothing of its own. After a failure, drop it and claim the standby again.
 */
final class StandbyWriter {
  /** The standby will take no more steps from this follower. */
  static final class Dismissed extends RuntimeException {
    Dismissed(String reason) {
      super(reason);
    }
  }

  /** A node with the least memory takes a commit of this weight. See {@link #weigh}. */
  static final long RECORD_BYTES = 4 << 20;

  private static final Duration PAUSE = Duration.ofMillis(500);

  private final Function<Request<StandbyCalls.Answer>, StandbyCalls.Answer> ledger;
  private final Consumer<String> problems;
  private final Map<Long, Replayed.Version> unsent = new LinkedHashMap<>();
  private long unsentBytes;
  private Followed last;
  private Function<Standby, Standby.Primary> news = Standby::primary;

  /** {@code problems} hears why a step has to wait. */
  StandbyWriter(
      Function<Request<StandbyCalls.Answer>, StandbyCalls.Answer> ledger,
      Followed claimed,
      Consumer<String> problems) {
    this.ledger = ledger;
    this.problems = problems;
    last = claimed;
  }

  Standby standby() {
    return last.standby();
  }

  Standby.Place place() {
    return standby().place();
  }

  /**
   * Each step from now on carries what {@code source} knows of the primary at that step's place.
   */
  void learnFrom(Function<Standby, Standby.Primary> source) {
    news = source;
  }

  /** What a standby's ledger counts for an object of so many bytes. */
  static long weigh(long bytes) {
    return CommitMemory.weigh(bytes, 1);
  }

  /**
   * It goes with the next {@link #reach}, or sooner if a record is full. The standby is then not
   * whole until it has reached {@code wholeAt}.
   */
  void add(Replayed.Version version, long wholeAt) {
    Replayed.Version replaced = unsent.remove(version.id());
    unsentBytes -= replaced == null ? 0 : weigh(replaced.bytes());
    if (!unsent.isEmpty() && unsentBytes + weigh(version.bytes()) > RECORD_BYTES) {
      reach(place().aheadTo(wholeAt));
    }
    unsent.put(version.id(), version);
    unsentBytes += weigh(version.bytes());
  }

  /** Sends what was added. */
  void reach(Standby.Place next) {
    step(standby().at(next), new Replayed(List.copyOf(unsent.values())), new IdSet());
    unsent.clear();
    unsentBytes = 0;
  }

  /** Nothing may be unsent, since its record could commit without those of the ids. */
  void reclaim(IdSet ids, Standby.Place next) {
    Preconditions.checkState(unsent.isEmpty());
    step(standby().at(next), Replayed.NOTHING, ids);
  }

  /** Says that the standby has all that the backup had. */
  void endRound() {
    step(standby().afterARound(), Replayed.NOTHING, new IdSet());
  }

  /** Puts it into the standby's status. */
  void report(String problem) {
    step(standby().stoppedBy(problem), Replayed.NOTHING, new IdSet());
  }

  long mark() {
    return switch (ledger.apply(new StandbyCalls.Mark())) {
      case StandbyCalls.Done(long tid) -> tid;
      case StandbyCalls.NotNow(String reason) -> throw new TransferFailure(reason);
      case StandbyCalls.Refused(String reason) -> throw new Dismissed(reason);
    };
  }

  private void step(Standby standby, Replayed objects, IdSet reclaimed) {
    while (true) {
      var next =
          new Followed(last.follower(), last.step() + 1, standby.knowing(news.apply(standby)));
      switch (ledger.apply(new StandbyCalls.Step(next, objects, reclaimed))) {
        case StandbyCalls.Done _ -> {
          last = next;
          return;
        }
        case StandbyCalls.Refused(String reason) -> throw new Dismissed(reason);
        case StandbyCalls.NotNow(String reason) -> {
          problems.accept(reason);
          report(reason);
          Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
      }
    }
  }
}
