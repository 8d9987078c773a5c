package winnow.consensus.restart;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import winnow.model.LedgerMembers;
import winnow.model.codec.Since;
import winnow.model.message.Cost;
import winnow.model.message.Dispensable;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * Lets a member that stopped cleanly rejoin a bare majority, which could neither commit without it
 * nor outvote an old disk. As it stops, it leaves the terms that cover all its promises in the
 * memory of its <b>keepers</b>, who are a majority together with it.
 *
 * <p>Those terms hold only until the member is next admitted, so every admission ends them. One by
 * farewell claims it from all keepers. Any other sends a fence to so many members that one is a
 * keeper, and a keeper forgets all farewells at a fence. See journal/farewells.md.
 */
final class Farewells {
  private static final long CALL_MS = 500;

  /** A note counts only once it is sealed, so that one which arrives late does no harm. */
  @Since(6)
  @RequestId(value = 0x71c3e0a95b2d48f6L, cost = Cost.PROMPT)
  record Leave(String member, long id, long listVersion, RejoinTerms terms)
      implements Request<Request.Done> {}

  @Since(6)
  @RequestId(value = 0xc92f5a0d13e87b44L, cost = Cost.PROMPT)
  record Seal(String member, long id, List<String> keepers) implements Request<Request.Done> {}

  /** Only the first life that asks is answered. */
  @Dispensable
  @RequestId(value = 0x2be86d47f09a31c5L, cost = Cost.PROMPT)
  record Claim(String member, long life) implements Request<Farewell> {}

  record Farewell(long id, List<String> keepers, RejoinTerms terms) {}

  private static final class Note {
    final Leave left;
    List<String> keepers = List.of();
    OptionalLong claimedBy = OptionalLong.empty();

    Note(Leave left) {
      this.left = left;
    }
  }

  private final Network network;
  private final KnownMembers members;
  private final BooleanSupplier proven;
  private final Map<String, Note> notes = new HashMap<>();

  Farewells(Network network, KnownMembers members, BooleanSupplier proven) {
    this.network = network;
    this.members = members;
    this.proven = proven;
  }

  void serve() {
    network.serve(Leave.class, this::keep);
    network.serve(Seal.class, this::seal);
    network.serve(Claim.class, this::giveUp);
  }

  void forgetAll() {
    notes.clear();
  }

  /** In a fiber. The member must promise nothing more. */
  void leave(long id, RejoinTerms terms) {
    LedgerMembers list = members.current();
    String self = members.self();
    List<String> others = list.addresses().stream().filter(it -> !it.equals(self)).toList();
    List<String> keepers =
        List.copyOf(
            network.canvass(others, new Leave(self, id, list.version(), terms), CALL_MS).keySet());
    if (!list.isChanging() && 2 * (keepers.size() + 1) > list.seats().size()) {
      var _ = network.canvass(keepers, new Seal(self, id, keepers), CALL_MS);
    }
  }

  /** In a fiber. Gives the terms only if all keepers are among those asked, and still have them. */
  Optional<RejoinTerms> claim(List<String> asked, long life) {
    Map<String, Farewell> kept = network.canvass(asked, new Claim(members.self(), life), CALL_MS);
    return kept.values().stream()
        .filter(one -> one.keepers().stream().allMatch(keeper -> one.equals(kept.get(keeper))))
        .map(Farewell::terms)
        .findAny();
  }

  private Request.Done keep(Leave leave) {
    requireSameList(leave);
    notes.put(leave.member(), new Note(leave));
    return new Request.Done();
  }

  private Request.Done seal(Seal seal) {
    Note note = notes.get(seal.member());
    if (note != null && note.left.id() == seal.id()) {
      note.keepers = seal.keepers();
    }
    return new Request.Done();
  }

  private Farewell giveUp(Claim claim) {
    Note note = notes.get(claim.member());
    if (note == null
        || note.keepers.isEmpty()
        || note.claimedBy.orElse(claim.life()) != claim.life()) {
      throw new Unavailable("this member keeps no farewell of " + claim.member());
    }
    requireSameList(note.left);
    note.claimedBy = OptionalLong.of(claim.life());
    return new Farewell(note.left.id(), note.keepers, note.left.terms());
  }

  /** Under another list, a fence may miss every keeper. */
  private void requireSameList(Leave leave) {
    if (!proven.getAsBoolean() || members.current().version() != leave.listVersion()) {
      throw new Unavailable("this member is not proven, or has another list of members");
    }
  }
}
