package winnow.consensus.restart;

import java.util.List;
import java.util.Optional;
import winnow.model.LedgerMembers;
import winnow.model.message.Request;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * Finds a member the ledger's newest list, and its own seat in it. Its disk may hold an old list or
 * none, and so may its settings. So members keep telling the others theirs. One that is not proven
 * tells only a list that is in force or was, which is true of any disk.
 */
final class Seating {
  private static final long ANNOUNCE_MS = 250;

  /** A member that seems to be the only one listens so long for word of others. */
  private static final long LISTEN_MS = 4 * ANNOUNCE_MS;

  /**
   * So long may settings contradict the folder while all that they name answer, before that is
   * taken for a mistake.
   */
  private static final long DOUBT_MS = 3_000;

  private final Loop loop;
  private final Network network;
  private final KnownMembers members;
  private final Participant participant;
  private final long startMs;
  private long unlistedSinceMs = Long.MAX_VALUE;

  Seating(Loop loop, Network network, KnownMembers members, Participant participant) {
    this.loop = loop;
    this.network = network;
    this.members = members;
    this.participant = participant;
    startMs = loop.millis();
  }

  void start(RestartRule rule) {
    network.serve(MemberCalls.Announce.class, this::hear);
    loop.repeat(
        ANNOUNCE_MS,
        () -> {
          LedgerMembers list = members.current();
          if ((rule.proven() || !list.isChanging()) && list.isChanged() && members.isMember()) {
            list.addresses()
                .forEach(to -> network.call(to, new MemberCalls.Announce(to, list), LISTEN_MS));
          }
        });
  }

  /** In a fiber. */
  MemberPoll poll() {
    MemberPoll poll = MemberPoll.follow(network, members.founders(), members.toAsk());
    members.polled(poll.list());
    if (!poll.list().seats().isEmpty()
        || members.seat().members() == 0
        || !poll.heardFrom().containsAll(members.named())) {
      unlistedSinceMs = Long.MAX_VALUE;
    } else if (loop.millis() - DOUBT_MS > unlistedSinceMs) {
      participant.refuseSettings();
    } else {
      unlistedSinceMs = Math.min(unlistedSinceMs, loop.millis());
    }
    return poll;
  }

  /** The seat that it must move to, if a leader is about to add it. */
  Optional<Seat> invitedTo() {
    return Optional.of(Seat.ofNewcomer(members.self()))
        .filter(seat -> members.isInvited() && !seat.equals(members.seat()));
  }

  /** The seat that it must move to, if a changed list has it in another. */
  Optional<Seat> listedIn(LedgerMembers list) {
    return list.seatOf(members.self()).stream()
        .filter(place -> list.isChanged() && place != members.seat().place())
        .filter(_ -> !members.isInvited())
        .mapToObj(place -> new Seat(place, 0))
        .findAny();
  }

  /** No poll can outvote the old disk of a member that was once alone, so all must agree. */
  boolean isAlone(MemberPoll poll) {
    return poll.list().everyone().equals(List.of(members.self()))
        && !isOvertaken()
        && poll.answers().containsKey(members.self())
        && poll.heardFrom().containsAll(members.named())
        && loop.millis() - startMs >= LISTEN_MS;
  }

  boolean listsOnlyItself() {
    return members.current().everyone().equals(List.of(members.self()));
  }

  /** Whether a change has been completed that its log knows nothing of. */
  boolean isOvertaken() {
    LedgerMembers list = members.announced();
    return !list.isChanging() && list.version() > members.current().version();
  }

  private Request.Done hear(MemberCalls.Announce announce) {
    if (!announce.to().equals(members.self())) {
      throw new Unavailable("this ledger node's address is " + members.self());
    }
    LedgerMembers list = announce.list();
    if (list.seats().isEmpty()) {
      // The caller only checks the address.
      return new Request.Done();
    }
    if (list.seatOf(members.self()).isEmpty() || list.version() >= members.current().version()) {
      members.announced(list);
    }
    return new Request.Done();
  }
}
