package winnow.consensus.restart;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import winnow.model.LedgerMembers;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * The leader's side of adding or removing a member. Its methods run in fibers, and throw {@link
 * Unavailable} with the reason if the change cannot be made now.
 *
 * <p>Lists change by one member at a time, so every majority of one meets every majority of the
 * next. The restart rule and the leader's proofs for reads rely on that. See
 * journal/changing-members.md.
 */
public record MemberChange(Network network, KnownMembers members) {
  private static final long CALL_MS = 1_000;

  /** Changes nothing. Returns the list that has these addresses. */
  public LedgerMembers check(List<String> wanted) {
    LedgerMembers now = members.current();
    Set<String> differing =
        Sets.symmetricDifference(Set.copyOf(now.addresses()), Set.copyOf(wanted));
    if (now.isChanging() || differing.size() != 1) {
      throw new Unavailable("another change of the ledger's members is under way");
    }
    String address = differing.iterator().next();
    MemberPoll poll = MemberPoll.take(network, now, new MemberCalls.Ask());
    poll.answers()
        .forEach(
            (member, status) -> {
              if (!status.proven() && !member.equals(address)) {
                throw new Unavailable(member + " is still catching up after a restart");
              }
            });
    List<LedgerMembers.Holder> seats = new ArrayList<>(now.seats());
    if (seats.removeIf(holder -> holder.address().equals(address))) {
      requireMajorities(poll, new LedgerMembers(now.version() + 1, seats, now.seats()));
    } else {
      seats.add(newcomer(address, now));
    }
    return new LedgerMembers(now.version() + 1, seats, List.of());
  }

  /** {@code reconfigure} has Raft catch a newcomer up, and then commit the list. */
  public void carryOut(List<String> wanted, Consumer<LedgerMembers> reconfigure) {
    LedgerMembers now = members.current();
    LedgerMembers next = check(wanted);
    members.proposed(next);
    for (String address : next.addresses()) {
      if (now.seatOf(address).isEmpty()) {
        network.call(address, new MemberCalls.Announce(address, now), CALL_MS).await();
      }
    }
    reconfigure.accept(next);
  }

  private static void requireMajorities(MemberPoll poll, LedgerMembers changing) {
    if (!new MemberPoll(changing, poll.answers()).hasProvenMajority()) {
      throw new Unavailable(
          "too few of %s are up and proven to carry on without that member; bring the others back first"
              .formatted(changing.addresses()));
    }
  }

  private LedgerMembers.Holder newcomer(String address, LedgerMembers now) {
    MemberStatus status;
    try {
      status = network.call(address, new MemberCalls.Ask(), CALL_MS).await();
    } catch (Unavailable e) {
      throw new Unavailable(
          "no new ledger node answers at %s (%s). Start one there with an empty folder, and with every member and itself in --ledgers"
              .formatted(address, e.getMessage()));
    }
    // A node refuses this under any name but its own, and would refuse its invitation likewise.
    network.call(address, new MemberCalls.Announce(address, LedgerMembers.NONE), CALL_MS).await();
    int seat = Seat.ofNewcomer(address).place();
    if (now.seats().stream().anyMatch(holder -> holder.seat() == seat)) {
      throw new Unavailable(address + " would get a member's seat; give it another port");
    }
    if (status.leading()) {
      throw new Unavailable(address + " leads a ledger already");
    }
    return new LedgerMembers.Holder(seat, address);
  }
}
