package winnow.consensus.restart;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import winnow.model.LedgerMembers;
import winnow.model.message.Request;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One run of a member of a small Raft, gated as the real one is. It is harsher than Ratis: a
 * candidate counts votes however late they come, and a leader counts old acknowledgements. It
 * changes its members as Ratis does, where a new leader goes straight to the new list.
 */
final class ModelRaft implements Participant {
  /**
   * Each write is durable at once. An entry is its term, since a term has one leader who only
   * appends, and the number that the history gives to its list of members, if it has one.
   *
   * @param seat null until the member has written one
   */
  record Disk(long term, String votedFor, long[] log, Condition condition, Seat seat) {
    static final Disk EMPTY = new Disk(0, "", new long[0], Condition.EMPTY, null);
  }

  record Vote(boolean trial, long term, String candidate, Place last) implements Request<Reply> {}

  record Append(long term, long[] log, LedgerMembers receivers) implements Request<Reply> {}

  record Reply(long term, boolean agreed) {}

  private static final long PATIENCE_MS = 20_000;
  private static final int LISTS = 1_000;

  final Loop loop;
  private final History history;
  private final String self;
  private final Network network;
  private final Seat givenSeat;
  private final KnownMembers members;
  private final RestartRule rule;
  private final boolean withRule;
  private final Map<String, Integer> acknowledged = new HashMap<>();
  private final Map<String, Long> heardFrom = new HashMap<>();
  private LedgerMembers catchingUp = LedgerMembers.NONE;
  private Disk disk;
  private boolean leading;
  private boolean withdrawn;
  private int committed;
  private long quietSince;

  ModelRaft(
      History history, String self, List<String> seeds, Host host, Disk disk, boolean withRule) {
    this.history = history;
    this.self = self;
    this.disk = disk;
    this.withRule = withRule;
    loop = host.newLoop("raft");
    host.addressing().clusterVersion().learn(6);
    network = host.network(loop);
    quietSince = loop.millis();
    givenSeat = Seat.of(self, seeds);
    members = new KnownMembers(self, seeds, this::seat, () -> listIn(this.disk.log()));
    rule = new RestartRule(loop, network, members, this);
    loop.execute(
        () -> {
          if (withRule) {
            rule.start();
          }
          network.serve(Vote.class, this::vote);
          network.serve(Append.class, this::append);
          loop.repeat(60, this::tick);
        });
  }

  Disk disk() {
    return disk;
  }

  boolean proven() {
    return !withRule || rule.proven();
  }

  boolean isAdmitted() {
    return rule.admission() != null;
  }

  boolean leading() {
    return leading;
  }

  LedgerMembers list() {
    return members.current();
  }

  LedgerMembers listIn(long[] log) {
    int at = lastListAt(log);
    return at < 0 ? LedgerMembers.NONE : history.lists.get((int) (log[at] % LISTS));
  }

  private static int lastListAt(long[] log) {
    int at = log.length - 1;
    while (at >= 0 && log[at] % LISTS == 0) {
      at--;
    }
    return at;
  }

  /** In a fiber. */
  boolean stop() {
    rule.stop();
    return true;
  }

  /** In a fiber. */
  boolean change(List<String> wanted) {
    LedgerMembers from = list();
    new MemberChange(network, members).carryOut(wanted, to -> reconfigure(from, to));
    return true;
  }

  private void reconfigure(LedgerMembers from, LedgerMembers to) {
    long term = disk.term();
    int length = disk.log().length;
    catchingUp = to;
    List<String> newcomers =
        to.addresses().stream().filter(it -> from.seatOf(it).isEmpty()).toList();
    for (int turn = 0;
        turn < 100 && leading && disk.term() == term && list().equals(from);
        turn++) {
      if (committed >= length && newcomers.stream().allMatch(it -> holds(it, length))) {
        appendOwn(new LedgerMembers(to.version(), to.seats(), from.seats()));
        return;
      }
      loop.sleep(30);
    }
  }

  private void tick() {
    if (leading) {
      lead();
    } else if (loop.millis() - quietSince > loop.random().nextLong(200, 1200)) {
      quietSince = loop.millis();
      if (proven() && members.mayLead()) {
        canvass(
            true,
            () -> {
              save(disk.term() + 1, self, disk.log());
              canvass(false, this::takeOffice);
            });
      }
    }
  }

  private boolean isMajority(LedgerMembers list, Predicate<String> agrees) {
    return list.quorums().stream()
        .allMatch(some -> some.stream().filter(agrees).count() > some.size() / 2);
  }

  private void canvass(boolean trial, Runnable won) {
    long term = disk.term();
    LedgerMembers list = list();
    Set<String> votes = new HashSet<>();
    BiConsumer<String, Reply> count =
        (member, reply) -> {
          if (reply.agreed()
              && disk.term() == term
              && !isMajority(list, votes::contains)
              && votes.add(member)
              && isMajority(list, votes::contains)
              && !leading
              && !withdrawn) {
            won.run();
          }
        };
    askOthers(list.everyone(), new Vote(trial, term, self, durable()), count);
    count.accept(self, new Reply(term, true));
  }

  private void takeOffice() {
    history.elected(self, disk.term(), disk.log());
    leading = true;
    acknowledged.clear();
    catchingUp = LedgerMembers.NONE;
    list().everyone().forEach(member -> heardFrom.put(member, loop.millis()));
    LedgerMembers own = new OpenChange(list(), seat().place()).asCandidate();
    appendOwn(own.isChanging() ? settled(own) : LedgerMembers.NONE);
  }

  private static LedgerMembers settled(LedgerMembers list) {
    return new LedgerMembers(list.version(), list.seats(), List.of());
  }

  private void lead() {
    heardFrom.put(self, loop.millis());
    leading = isMajority(list(), it -> loop.millis() - heardFrom.getOrDefault(it, 0L) < 6000);
    if (leading && loop.random().nextInt(4) == 0) {
      appendOwn(LedgerMembers.NONE);
    }
    long term = disk.term();
    int length = disk.log().length;
    LedgerMembers receivers = new LedgerMembers(1, list().holders(), catchingUp.seats());
    askOthers(
        receivers.holders().stream()
            .filter(it -> !mustWait(it.seat()))
            .map(LedgerMembers.Holder::address)
            .toList(),
        new Append(term, disk.log(), receivers),
        (member, reply) -> {
          if (leading && disk.term() == term && reply.agreed()) {
            heardFrom.put(member, loop.millis());
            acknowledged.merge(member, length, Math::max);
            commitIfHeld(length);
          }
        });
    commitIfHeld(length);
  }

  /** Whether the log has an open change that the member may not be sent yet. */
  private boolean mustWait(int seat) {
    int length = lastListAt(disk.log()) + 1;
    return new OpenChange(list(), seat)
        .awaited().stream().anyMatch(it -> !holds(it.address(), length));
  }

  private boolean holds(String member, int length) {
    return member.equals(self) || acknowledged.getOrDefault(member, 0) >= length;
  }

  private void commitIfHeld(int length) {
    if (leading && length > committed && isMajority(list(), it -> holds(it, length))) {
      committed = length;
      long[] log = Arrays.copyOf(disk.log(), length);
      history.committed(disk.term(), log, listIn(log));
      if (list().isChanging() && lastListAt(disk.log()) < length) {
        catchingUp = LedgerMembers.NONE;
        appendOwn(settled(list()));
      }
    }
  }

  private void appendOwn(LedgerMembers list) {
    long[] log = Arrays.copyOf(disk.log(), disk.log().length + 1);
    log[log.length - 1] = disk.term() * LISTS + history.number(list);
    save(disk.term(), disk.votedFor(), log);
  }

  private void askOthers(
      List<String> asked, Request<Reply> request, BiConsumer<String, Reply> handler) {
    for (String member : asked) {
      if (!member.equals(self)) {
        Promise<Reply> call = network.call(member, request, PATIENCE_MS);
        call.whenDone(
            () -> {
              if (call.succeeded()) {
                fence(call.await().term(), 0);
                handler.accept(member, call.await());
              }
            });
      }
    }
  }

  private Reply vote(Vote vote) {
    if (!admitted().allows(vote.last())) {
      throw new Unavailable("below the admission");
    }
    boolean agreed = vote.term() >= disk.term() && Places.reaches(vote.last(), durable());
    if (agreed || !vote.trial()) {
      fence(vote.term(), 0);
    }
    if (agreed && !vote.trial()) {
      agreed = disk.votedFor().isEmpty() || disk.votedFor().equals(vote.candidate());
      save(disk.term(), agreed ? vote.candidate() : disk.votedFor(), disk.log());
      quietSince = loop.millis();
    }
    return new Reply(disk.term(), agreed);
  }

  private Reply append(Append append) {
    admitted();
    if (!seat().isHeldBy(self, append.receivers())) {
      throw new Unavailable("this member has another seat");
    }
    fence(append.term(), 0);
    if (append.term() < disk.term()) {
      return new Reply(disk.term(), false);
    }
    quietSince = loop.millis();
    int differs = Arrays.mismatch(append.log(), disk.log());
    if (differs >= 0 && differs < append.log().length) {
      save(disk.term(), disk.votedFor(), append.log());
    }
    return new Reply(disk.term(), true);
  }

  private RejoinTerms admitted() {
    RejoinTerms terms = withRule ? rule.admission() : new RejoinTerms(0, Place.START);
    if (terms == null) {
      throw new Unavailable("shut");
    }
    return terms;
  }

  private void save(long term, String votedFor, long[] log) {
    disk = new Disk(term, votedFor, log, disk.condition(), disk.seat());
  }

  private Seat seat() {
    return disk.seat() == null ? givenSeat : disk.seat();
  }

  @Override
  public MemberStatus standing(boolean isProven) {
    return new MemberStatus(
        seat(),
        1,
        1,
        disk.term(),
        durable(),
        disk.condition(),
        isProven,
        leading,
        0,
        listIn(disk.log()),
        false);
  }

  @Override
  public Place durable() {
    int last = disk.log().length - 1;
    return last < 0 ? Place.START : new Place(disk.log()[last] / LISTS, last);
  }

  @Override
  public void join(long database) {}

  @Override
  public void fence(long term, long epochAbove) {
    if (term > disk.term()) {
      leading = false;
      save(term, "", disk.log());
    }
  }

  @Override
  public Place commitFresh() {
    if (!leading) {
      throw new Unavailable("not leading");
    }
    appendOwn(LedgerMembers.NONE);
    Place fresh = durable();
    while (leading && disk.term() == fresh.term()) {
      if (committed > fresh.index()) {
        return fresh;
      }
      loop.sleep(20);
    }
    throw new Unavailable("deposed");
  }

  @Override
  public void markWhole() {
    disk = new Disk(disk.term(), disk.votedFor(), disk.log(), Condition.WHOLE, seat());
  }

  @Override
  public void markRestored() {}

  @Override
  public void takeSeat(Seat seat) {
    leading = false;
    disk = new Disk(disk.term(), disk.votedFor(), disk.log(), disk.condition(), seat);
  }

  /** The node would stop, and its supervisor would start it again. */
  @Override
  public void refuseSettings() {}

  @Override
  public void withdraw() {
    withdrawn = true;
    fence(leading ? disk.term() + 1 : 0, 0);
  }
}
