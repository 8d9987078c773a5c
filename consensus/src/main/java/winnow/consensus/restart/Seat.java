package winnow.consensus.restart;

import java.util.List;

/** A member's place in the list of the ledger's members, from 1, and the length of that list. */
public record Seat(int place, int members) {
  public static Seat of(String address, List<String> members) {
    return new Seat(members.indexOf(address) + 1, members.size());
  }

  @Override
  public String toString() {
    return "member " + place + " of " + members;
  }
}
