package winnow.consensus.restart;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import winnow.model.LedgerMembers;

/**
 * The number by which Raft knows a member.
 *
 * @param place a founder's position in the list, from 1
 * @param members the length of that list, or 0 if the seat was taken from the log or by joining
 */
public record Seat(int place, int members) {
  private static final int FIRST_JOINED = 1_000;
  private static final int JOINED_SEATS = 100_000_000;

  public static Seat of(String address, List<String> members) {
    return new Seat(members.indexOf(address) + 1, members.size());
  }

  /** It follows from the address, so no two nodes ever hold it, and a newcomer knows its own. */
  static Seat ofNewcomer(String address) {
    int hash = Hashing.murmur3_32_fixed().hashString(address, StandardCharsets.UTF_8).asInt();
    return new Seat(FIRST_JOINED + Math.floorMod(hash, JOINED_SEATS), 0);
  }

  /** Whether the list gives this seat to the address. */
  boolean isHeldBy(String address, LedgerMembers list) {
    return list.seatOf(address).stream().anyMatch(seat -> seat == place)
        && (list.isChanged() || members == list.seats().size());
  }

  @Override
  public String toString() {
    return "member " + place + " of " + members;
  }
}
