package winnow.ledger.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import winnow.model.Member;
import winnow.model.Role;

/**
 * One round of placing one role's partitions: three copies each, on different racks, evenly spread.
 *
 * <p>A copy moves in two steps. Newcomers are added at the end of the list, until three holders are
 * wanted. No holder goes, not even a dead one or a newcomer, before the three that will stay are
 * all caught up. A node takes in only a few copies at a time.
 *
 * <p>One full store stops commits, so room comes before evenness. No such move leaves its newcomer
 * with less room than its leaver has, and a store that runs short hands copies to those with far
 * more. The gap between the two rules keeps a copy from going back and forth, if it takes the space
 * that its holders report. A store whose room is in doubt is the last choice for a copy that is
 * lacking.
 *
 * <p>Only two things may take a store past {@link Room#MOST_FILL_PERCENT}: a second copy of a
 * partition that has one, and the relief of a store that is far fuller. Otherwise a partition makes
 * do with two copies, so that the loss of a zone does not fill the others.
 */
final class ReplicaAssignment {
  static final int COPIES = 3;
  private static final int MAX_ARRIVALS = 2;
  private static final int MAX_DEPARTURES = 2;
  private static final int FAR_MORE_ROOM = 2;
  private static final Comparator<Holder> BY_LOAD = Comparator.comparingInt(holder -> holder.load);

  /** A question about a node's copy of a partition. */
  interface CopyTest {
    boolean test(String node, int partition);
  }

  private record Move(Holder leaver, Holder newcomer, long bytes, long racksGained) {
    int loadGap() {
      return leaver.load - newcomer.load;
    }

    int roomGained() {
      return newcomer.nextLevel(bytes) - leaver.level();
    }

    boolean relieves() {
      return roomGained() >= FAR_MORE_ROOM && leaver.departures < MAX_DEPARTURES;
    }

    boolean isWorthMaking() {
      if (!newcomer.welcomes(bytes) && !relieves()) {
        return false;
      }
      if (racksGained > 0) {
        // Such a copy is never handed back, so it must not take its store to the edge.
        return roomGained() >= 0 || newcomer.nextLevel(bytes) >= Room.NOT_LOW;
      }
      return racksGained == 0 && roomGained() >= 0 && (loadGap() > 1 || relieves());
    }
  }

  /**
   * A node that can hold copies. An unwanted one is draining, or it or its disk has stayed dead.
   */
  static final class Holder {
    final String name;
    final String rack;
    final boolean up;
    final boolean unwanted;
    final Room room;

    /** Whether this round took back a copy that it was being given, for lack of room. */
    boolean calledOff;

    /**
     * The partitions in which it is being replaced, because it was taken for dead. It outlasts the
     * round.
     */
    private final Set<Integer> replacedIn;

    private int load;
    private int leads;
    private int seconds;
    private int arrivals;
    private long arrivingBytes;
    private int departures;

    Holder(Member member, boolean up, boolean unwanted, Room room, Set<Integer> replacedIn) {
      this.replacedIn = replacedIn;
      name = member.name();
      rack = rackOf(member);
      this.up = up;
      this.unwanted = unwanted;
      this.room = room;
    }

    private boolean hasRoom(long bytes) {
      return arrivals < MAX_ARRIVALS && fits(bytes);
    }

    private boolean fits(long bytes) {
      return !room.full() && nextLevel(bytes) > 0;
    }

    private boolean mayFit(long bytes) {
      return room.isHeard() && !room.full() && room.levelWith(arrivingBytes + bytes) > 0;
    }

    /** A draining node does, until others have it. */
    private boolean keepsItsCopy() {
      return !unwanted || (up && !room.full());
    }

    private boolean welcomes(long bytes) {
      return room.welcomes(arrivingBytes + bytes);
    }

    private void expect(long bytes) {
      arrivals++;
      arrivingBytes += bytes;
    }

    private int level() {
      return room.levelWith(0);
    }

    /** With the copies that are arriving, and one more of this size. */
    private int nextLevel(long bytes) {
      return room.fearedLevelWith(arrivingBytes + bytes);
    }

    private int levelToReplaceIt() {
      return level() + (isShort() ? FAR_MORE_ROOM : 0);
    }

    private boolean isShort() {
      return level() + FAR_MORE_ROOM <= Room.PLENTY;
    }
  }

  private final List<Holder> open;
  private final List<List<Holder>> partitions;
  private final long[] copyBytes;
  private final long smallestBytes;
  private final CopyTest serves;
  private final CopyTest caughtUp;

  /** Changes the lists in {@code partitions}. */
  ReplicaAssignment(
      Collection<Holder> holders,
      List<List<Holder>> partitions,
      long[] copyBytes,
      CopyTest serves,
      CopyTest caughtUp) {
    open = holders.stream().filter(holder -> holder.up && !holder.unwanted).toList();
    this.partitions = partitions;
    this.copyBytes = copyBytes;
    smallestBytes = Arrays.stream(copyBytes).min().orElse(0);
    this.serves = serves;
    this.caughtUp = caughtUp;
    for (List<Holder> copies : partitions) {
      copies.forEach(holder -> holder.load++);
      countDuties(copies, 1);
    }
  }

  static String rackOf(Member member) {
    return member.rack().isEmpty() ? "node " + member.name() : member.rack();
  }

  /** Places a new database's partitions, all at once. */
  void found() {
    for (List<Holder> copies : partitions) {
      while (copies.size() < Math.min(COPIES, open.size())) {
        add(copies, best(others(copies), copies, 0, BY_LOAD).orElseThrow());
      }
      shareDuties(copies);
    }
  }

  /**
   * For an index: gives a holder to each partition whose holders are all gone for good. A build
   * needs one for every partition before it begins, so the limit on arrivals does not apply.
   */
  void replaceLost() {
    for (List<Holder> copies : partitions) {
      if (copies.stream().allMatch(holder -> holder.unwanted && !holder.up)) {
        best(others(copies), List.of(), 0, BY_LOAD).ifPresent(newcomer -> add(copies, newcomer));
      }
    }
  }

  void improve(Role role) {
    for (int partition = 0; partition < partitions.size(); partition++) {
      followMove(partition, partitions.get(partition));
      setRoomAside(partition);
      forgetEndedReplacement(partition);
    }
    // Lost copies come before evenness, and the partitions with the fewest left come first.
    for (int left = 0; left < COPIES; left++) {
      for (int partition = 0; partition < partitions.size(); partition++) {
        List<Holder> copies = partitions.get(partition);
        List<Holder> wanted = wanted(partition);
        if (wanted.size() == left && mayGainACopy(role, partition)) {
          long bytes = copyBytes[partition];
          boolean savesTheLast = copies.stream().filter(Holder::keepsItsCopy).count() < 2;
          Stream<Holder> candidates =
              others(copies).filter(holder -> savesTheLast || holder.welcomes(bytes));
          best(candidates, wanted, bytes, byRoom(bytes).thenComparing(BY_LOAD))
              .filter(holder -> holder.arrivals < MAX_ARRIVALS && holder.mayFit(bytes))
              .ifPresent(newcomer -> startArrival(copies, newcomer, bytes));
        }
      }
    }
    int lightest = lightestWithRoom();
    for (int partition = 0; partition < partitions.size(); partition++) {
      List<Holder> copies = partitions.get(partition);
      if (copies.size() == COPIES && wanted(partition).size() == COPIES) {
        Optional<Move> move = bestMove(copies, copyBytes[partition], lightest);
        if (move.isPresent() && mayBegin(move.get(), partition, copies)) {
          startDeparture(move.get().leaver());
          startArrival(copies, move.get().newcomer(), copyBytes[partition]);
          lightest = lightestWithRoom();
        }
      }
    }
  }

  /** Only a copy that serves tells its size, and a third holder is never called off. */
  private boolean mayGainACopy(Role role, int partition) {
    return (role == Role.COLLECTOR && partitions.get(partition).size() < COPIES)
        || isServed(partition);
  }

  /**
   * The third copy of a partition that had two is no move, and nor is a holder's refill, but they
   * take room. They do not count as arrivals: one that is stuck must not keep lost copies waiting.
   */
  private void setRoomAside(int partition) {
    partitions.get(partition).stream()
        .limit(COPIES)
        .filter(holder -> holder.up && !serves.test(holder.name, partition))
        .forEach(holder -> holder.arrivingBytes += copyBytes[partition]);
  }

  /** A store that is short of room may never catch up, so its relief does not wait for that. */
  private boolean mayBegin(Move move, int partition, List<Holder> copies) {
    boolean forRoom = move.leaver().up && move.relieves();
    return allCaughtUp(partition, forRoom ? without(copies, move.leaver()) : copies);
  }

  private int lightestWithRoom() {
    return open.stream()
        .filter(holder -> holder.hasRoom(smallestBytes))
        .mapToInt(holder -> holder.load)
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  /** The only place where a copy is given up. */
  private void followMove(int partition, List<Holder> copies) {
    if (copies.size() <= COPIES) {
      return;
    }
    copies.stream()
        .filter(holder -> holder.unwanted && !holder.up)
        .forEach(holder -> holder.replacedIn.add(partition));
    List<Holder> newcomers = List.copyOf(copies.subList(COPIES, copies.size()));
    List<Holder> staying = wanted(partition);
    if (isReplacementNeedless(partition, copies.subList(0, COPIES), staying)) {
      newcomers.forEach(holder -> holder.load--);
      copies.removeAll(newcomers);
      return;
    }
    while (staying.size() > COPIES) {
      Holder leaver = leastNeeded(staying, newcomers);
      startDeparture(leaver);
      staying = without(staying, leaver);
    }
    if (staying.size() == COPIES && allCaughtUp(partition, staying)) {
      countDuties(copies, -1);
      copies.retainAll(staying);
      newcomers.stream()
          .filter(holder -> !copies.contains(holder) && holder.isShort())
          .forEach(holder -> holder.calledOff = true);
      shareDuties(copies);
    } else if (isServed(partition)) {
      // A newcomer that waits for another holder, or has nothing to copy from, takes up no room.
      newcomers.stream()
          .filter(holder -> !caughtUp.test(holder.name, partition))
          .forEach(holder -> holder.expect(copyBytes[partition]));
    }
  }

  private void forgetEndedReplacement(int partition) {
    if (partitions.get(partition).size() <= COPIES) {
      partitions.get(partition).forEach(holder -> holder.replacedIn.remove(partition));
    }
  }

  /** A holder has come back from the dead, and caught up before its replacement. */
  private boolean isReplacementNeedless(int partition, List<Holder> first, List<Holder> wanted) {
    return first.stream().anyMatch(holder -> holder.replacedIn.contains(partition))
        && wanted.containsAll(first)
        && allCaughtUp(partition, first);
  }

  /**
   * The move that gains a rack, or else keeps the racks and relieves a disk, or evens the load
   * most.
   */
  private Optional<Move> bestMove(List<Holder> copies, long bytes, int lightest) {
    long racks = racks(copies);
    List<Move> moves = new ArrayList<>();
    for (Holder leaver : copies) {
      if (racks < COPIES || leaver.load - 1 > lightest || leaver.isShort()) {
        List<Holder> staying = without(copies, leaver);
        Comparator<Holder> byLevel =
            Comparator.<Holder, Boolean>comparing(
                    holder -> holder.nextLevel(bytes) < leaver.levelToReplaceIt())
                .thenComparing(holder -> !holder.welcomes(bytes))
                .thenComparing(holder -> holder.nextLevel(bytes) < Room.NOT_LOW);
        best(
                others(copies),
                staying,
                bytes,
                byLevel.thenComparing(BY_LOAD).thenComparing(byRoom(bytes)))
            .filter(holder -> holder.hasRoom(bytes))
            .map(
                newcomer ->
                    new Move(
                        leaver,
                        newcomer,
                        bytes,
                        racks(staying) + (sharesRack(newcomer, staying) ? 0 : 1) - racks))
            .filter(Move::isWorthMaking)
            .ifPresent(moves::add);
      }
    }
    return moves.stream()
        .max(
            Comparator.comparingLong(Move::racksGained)
                .thenComparing(Move::relieves)
                .thenComparingInt(Move::loadGap));
  }

  private static void startDeparture(Holder leaver) {
    leaver.load--;
    leaver.departures++;
  }

  private static void startArrival(List<Holder> copies, Holder newcomer, long bytes) {
    add(copies, newcomer);
    newcomer.expect(bytes);
  }

  private static Comparator<Holder> byRoom(long bytes) {
    return Comparator.comparing(holder -> !holder.hasRoom(bytes));
  }

  private static void add(List<Holder> copies, Holder newcomer) {
    copies.add(newcomer);
    newcomer.load++;
  }

  private Stream<Holder> others(List<Holder> copies) {
    return open.stream().filter(holder -> !copies.contains(holder));
  }

  /**
   * The first in this order of the candidates for a copy, on a new rack if there is one. A node
   * that it would not fit comes last: it would never finish the copy, and would stop commits.
   */
  private static Optional<Holder> best(
      Stream<Holder> candidates, List<Holder> staying, long bytes, Comparator<Holder> order) {
    return candidates.min(
        Comparator.<Holder, Boolean>comparing(holder -> !holder.fits(bytes))
            .thenComparing(holder -> !holder.mayFit(bytes))
            .thenComparing(holder -> sharesRack(holder, staying))
            .thenComparing(order));
  }

  private static Holder leastNeeded(List<Holder> copies, List<Holder> newcomers) {
    int mostRoom = copies.stream().mapToInt(Holder::level).max().orElseThrow();
    return Collections.max(
        copies,
        Comparator.<Holder, Boolean>comparing(holder -> sharesRack(holder, without(copies, holder)))
            .thenComparing(holder -> mostRoom - holder.level() >= FAR_MORE_ROOM)
            .thenComparing(holder -> !newcomers.contains(holder))
            .thenComparing(BY_LOAD));
  }

  /** The first copy runs the partition's sweeps and the second witnesses them. Both are spread. */
  private static void shareDuties(List<Holder> copies) {
    copies.sort(Comparator.comparingInt(holder -> holder.leads));
    copies.subList(1, copies.size()).sort(Comparator.comparingInt(holder -> holder.seconds));
    countDuties(copies, 1);
  }

  private static void countDuties(List<Holder> copies, int change) {
    copies.stream().limit(1).forEach(holder -> holder.leads += change);
    copies.stream().skip(1).limit(1).forEach(holder -> holder.seconds += change);
  }

  private boolean allCaughtUp(int partition, List<Holder> copies) {
    return copies.stream().allMatch(holder -> caughtUp.test(holder.name, partition));
  }

  private boolean isServed(int partition) {
    return partitions.get(partition).stream()
        .anyMatch(holder -> serves.test(holder.name, partition));
  }

  /** A newcomer whose disk is full or hangs will not finish its copy. */
  private List<Holder> wanted(int partition) {
    List<Holder> copies = partitions.get(partition);
    return copies.stream()
        .filter(holder -> !holder.unwanted)
        .filter(
            holder ->
                !holder.room.full()
                    || copies.indexOf(holder) < COPIES
                    || serves.test(holder.name, partition))
        .toList();
  }

  private static List<Holder> without(List<Holder> copies, Holder one) {
    return copies.stream().filter(holder -> !holder.equals(one)).toList();
  }

  private static boolean sharesRack(Holder holder, List<Holder> others) {
    return others.stream().anyMatch(other -> other.rack.equals(holder.rack));
  }

  private static long racks(List<Holder> copies) {
    return copies.stream().map(holder -> holder.rack).distinct().count();
  }
}
