package winnow.consensus.restart;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import winnow.model.LedgerMembers;
import winnow.runtime.Unavailable;

/**
 * What one member knows of who the others are. Only its log says who counts, and that may be an old
 * copy. All else only says whom to ask. Any thread may read.
 */
public final class KnownMembers {
  private final String self;
  private final List<String> seeds;
  private final Supplier<Seat> seat;
  private final Supplier<LedgerMembers> logged;
  private volatile LedgerMembers announced = LedgerMembers.NONE;
  private volatile LedgerMembers polled = LedgerMembers.NONE;
  private volatile LedgerMembers proposed = LedgerMembers.NONE;

  /**
   * @param seeds the addresses that it was started with
   * @param logged the newest list in its log, or none if the log knows of no change
   */
  public KnownMembers(
      String self, List<String> seeds, Supplier<Seat> seat, Supplier<LedgerMembers> logged) {
    this.self = self;
    this.seeds = seeds;
    this.seat = seat;
    this.logged = logged;
  }

  public String self() {
    return self;
  }

  /** The list at the end of its log. None if that is the founders', and it cannot name them. */
  public LedgerMembers current() {
    LedgerMembers list = logged.get();
    return list.isChanged() ? list : founders();
  }

  /** Whether its own log lets it lead. */
  public boolean mayLead() {
    LedgerMembers list = current();
    return seat().isHeldBy(self, list) && new OpenChange(list, seat().place()).mayStand();
  }

  /** Whether its own log has it as a member that stays. */
  public boolean isMember() {
    LedgerMembers list = current();
    return list.addresses().contains(self) && seat().isHeldBy(self, list);
  }

  /** The address of any seat that it has heard of. */
  public String addressOf(int place) {
    return Stream.of(logged.get(), proposed, polled, announced, founders())
        .flatMap(list -> list.holders().stream())
        .filter(holder -> holder.seat() == place)
        .map(LedgerMembers.Holder::address)
        .findFirst()
        .orElseThrow(() -> new Unavailable("this member has not heard of member " + place));
  }

  public Seat seat() {
    return seat.get();
  }

  LedgerMembers founders() {
    if (isInvited() && !announced.isChanged()) {
      return announced;
    }
    return seat().equals(Seat.of(self, seeds)) ? LedgerMembers.founding(seeds) : LedgerMembers.NONE;
  }

  /** Every address at which a member may be, unless a poll has shown a newer list. */
  List<String> named() {
    return Stream.of(seeds, current().everyone(), announced.everyone())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  List<String> toAsk() {
    return Stream.concat(named().stream(), polled.everyone().stream()).distinct().toList();
  }

  /** Whether a leader is about to add this node. Its log may end in an attempt that failed. */
  boolean isInvited() {
    LedgerMembers list = announced;
    LedgerMembers own = logged.get();
    return !list.seats().isEmpty()
        && list.seatOf(self).isEmpty()
        && list.version() >= own.version() - (own.isChanging() ? 1 : 0);
  }

  LedgerMembers announced() {
    return announced;
  }

  void announced(LedgerMembers list) {
    if (list.version() >= announced.version()) {
      announced = list;
    }
  }

  void polled(LedgerMembers list) {
    polled = list;
  }

  void proposed(LedgerMembers list) {
    proposed = list;
  }
}
