package winnow.consensus.restart;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import winnow.model.message.Request;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One run of a member of a small Raft, gated as the real one is. It is harsher than Ratis: a
 * candidate counts votes however late they come, and a leader counts old acknowledgements.
 */
final class ModelRaft implements Participant {
  /**
   * Each write is durable at once. An entry is its term: a term has one leader, who only appends.
   */
  record Disk(long term, String votedFor, long[] log, Condition condition) {
    static final Disk EMPTY = new Disk(0, "", new long[0], Condition.EMPTY);
  }

  record Vote(boolean trial, long term, String candidate, Place last) implements Request<Reply> {}

  record Append(long term, long[] log) implements Request<Reply> {}

  record Reply(long term, boolean agreed) {}

  private static final long PATIENCE_MS = 20_000;

  private final History history;
  private final String self;
  private final Loop loop;
  private final Network network;
  private final Supplier<RejoinTerms> admission;
  private final BooleanSupplier proven;
  private final Map<String, Integer> acknowledged = new HashMap<>();
  private final Map<String, Long> heardFrom = new HashMap<>();
  private Disk disk;
  private boolean leading;
  private int committed;
  private long quietSince;

  ModelRaft(History history, String self, Host host, Disk disk, boolean withRule) {
    this.history = history;
    this.self = self;
    this.disk = disk;
    loop = host.newLoop("raft");
    network = host.network(loop);
    quietSince = loop.millis();
    RestartRule rule = new RestartRule(loop, network, self, history.members, this);
    admission = withRule ? rule::admission : () -> new RejoinTerms(0, Place.START);
    proven = withRule ? rule::proven : () -> true;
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
    return proven.getAsBoolean();
  }

  boolean isAdmitted() {
    return admission.get() != null;
  }

  boolean leading() {
    return leading;
  }

  private void tick() {
    if (leading) {
      lead();
    } else if (loop.millis() - quietSince > loop.random().nextLong(200, 1200)) {
      quietSince = loop.millis();
      if (admitted().allows(durable())) {
        canvass(
            true,
            () -> {
              save(disk.term() + 1, self, disk.log());
              canvass(false, this::takeOffice);
            });
      }
    }
  }

  private void canvass(boolean trial, Runnable won) {
    long term = disk.term();
    int[] votes = {1};
    askOthers(
        new Vote(trial, term, self, durable()),
        (_, reply) -> {
          if (reply.agreed()
              && disk.term() == term
              && ++votes[0] == history.majority()
              && !leading) {
            won.run();
          }
        });
  }

  private void takeOffice() {
    history.elected(self, disk.term(), disk.log());
    leading = true;
    acknowledged.clear();
    history.members.forEach(member -> heardFrom.put(member, loop.millis()));
    appendOwn();
  }

  private void lead() {
    heardFrom.put(self, loop.millis());
    long inTouch = heardFrom.values().stream().filter(at -> loop.millis() - at < 6000).count();
    leading = inTouch >= history.majority();
    if (leading && loop.random().nextInt(4) == 0) {
      appendOwn();
    }
    long term = disk.term();
    int length = disk.log().length;
    askOthers(
        new Append(term, disk.log()),
        (member, reply) -> {
          if (leading && disk.term() == term && reply.agreed()) {
            heardFrom.put(member, loop.millis());
            acknowledged.merge(member, length, Math::max);
            long holders = 1 + acknowledged.values().stream().filter(has -> has >= length).count();
            if (holders >= history.majority() && length > committed) {
              committed = length;
              history.committed(term, Arrays.copyOf(disk.log(), length));
            }
          }
        });
  }

  private void appendOwn() {
    long[] log = Arrays.copyOf(disk.log(), disk.log().length + 1);
    log[log.length - 1] = disk.term();
    save(disk.term(), disk.votedFor(), log);
  }

  private void askOthers(Request<Reply> request, BiConsumer<String, Reply> handler) {
    for (String member : history.members) {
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
    RejoinTerms terms = admission.get();
    if (terms == null) {
      throw new Unavailable("shut");
    }
    return terms;
  }

  private void save(long term, String votedFor, long[] log) {
    disk = new Disk(term, votedFor, log, disk.condition());
  }

  @Override
  public MemberStatus standing(boolean isProven) {
    return new MemberStatus(
        Seat.of(self, history.members),
        1,
        1,
        disk.term(),
        durable(),
        disk.condition(),
        isProven,
        leading,
        0);
  }

  @Override
  public Place durable() {
    int last = disk.log().length - 1;
    return last < 0 ? Place.START : new Place(disk.log()[last], last);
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
    appendOwn();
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
    disk = new Disk(disk.term(), disk.votedFor(), disk.log(), Condition.WHOLE);
  }
}
