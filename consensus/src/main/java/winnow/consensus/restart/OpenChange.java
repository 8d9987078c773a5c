package winnow.consensus.restart;

import java.util.List;
import winnow.model.LedgerMembers;
import winnow.model.LedgerMembers.Holder;

/**
 * What one member may do while its log ends in a change of members. Raft would have a new leader
 * commit both lists together first, but Ratis's goes straight to the new one. These rules make up
 * for that. journal/bugs/a-removal-left-no-leader.md has the history behind each.
 */
public record OpenChange(LedgerMembers list, int seat) {
  /**
   * One that leaves may have the only whole log, so it stands too, unless a single member stays. It
   * never hears how the change ended, and that member's lost disk could elect it years later.
   */
  boolean mayStand() {
    return !leaves() || list.seats().size() > 1;
  }

  /**
   * The list by which it stands, with the same two majorities. One that leaves takes the change
   * back. So does any old member between two and three, since a list of two in one log would let
   * those two compare their logs without the third.
   */
  public LedgerMembers asCandidate() {
    return (leaves() && mayStand()) || (isBetweenTwoAndThree() && isIn(list.previous()))
        ? new LedgerMembers(
            list.version(), /* seats= */ list.previous(), /* previous= */ list.seats())
        : list;
  }

  /**
   * The members who must all have saved the change before this one is sent it. One that cannot
   * stand must not have the longest log. A third member must not complete a majority while one of
   * the two, who would compare their logs without it, knows nothing of it.
   */
  public List<Holder> awaited() {
    if (!mayStand()) {
      return list.seats();
    }
    return isBetweenTwoAndThree() && !isIn(list.previous()) ? list.previous() : List.of();
  }

  private boolean isBetweenTwoAndThree() {
    return list.isChanging() && list.holders().size() == 3;
  }

  private boolean leaves() {
    return isIn(list.previous()) && !isIn(list.seats());
  }

  private boolean isIn(List<Holder> holders) {
    return holders.stream().anyMatch(holder -> holder.seat() == seat);
  }
}
