package winnow.model;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A list of the ledger's members. Until the first change it is what each member was started with,
 * and the log holds only the seats' numbers. From then on the log holds the addresses too.
 *
 * @param version how many changes led to it
 * @param seats by number
 * @param previous empty, unless the change is under way and needs a majority of both lists
 */
public record LedgerMembers(long version, List<Holder> seats, List<Holder> previous) {
  public static final LedgerMembers NONE = new LedgerMembers(0, List.of(), List.of());

  /** Raft knows a member by its seat. A seat never gets another address by a change. */
  public record Holder(int seat, String address) {}

  public LedgerMembers {
    seats = sorted(seats);
    previous = sorted(previous);
  }

  /** Founders sit in the order given, from 1. */
  public static LedgerMembers founding(List<String> addresses) {
    return new LedgerMembers(
        0,
        IntStream.range(0, addresses.size())
            .mapToObj(i -> new Holder(i + 1, addresses.get(i)))
            .toList(),
        List.of());
  }

  public boolean isChanged() {
    return version > 0;
  }

  public boolean isChanging() {
    return !previous.isEmpty();
  }

  public List<String> addresses() {
    return addressesOf(seats);
  }

  /** Each list of which a decision needs a majority. */
  public List<List<String>> quorums() {
    return isChanging() ? List.of(addresses(), addressesOf(previous)) : List.of(addresses());
  }

  /** The members of both lists. */
  public List<Holder> holders() {
    return Stream.concat(seats.stream(), previous.stream()).distinct().toList();
  }

  public List<String> everyone() {
    return addressesOf(holders());
  }

  public OptionalInt seatOf(String address) {
    return holders().stream()
        .filter(holder -> holder.address().equals(address))
        .mapToInt(Holder::seat)
        .findAny();
  }

  private static List<String> addressesOf(List<Holder> holders) {
    return holders.stream().map(Holder::address).toList();
  }

  private static List<Holder> sorted(List<Holder> holders) {
    return holders.stream().sorted(Comparator.comparingInt(Holder::seat)).toList();
  }
}
