package winnow.testkit.chaos.load;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.chaos.check.ErasureCheck;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.ExplainRequest;
import winnow.v1.FetchRequest;
import winnow.v1.IdsReply;
import winnow.v1.IdsRequest;
import winnow.v1.OperatorGrpc;
import winnow.v1.PreviewRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

/** One application's calls, and what it means to do later. It judges nothing: the checker does. */
final class Client {
  /** A call that the client needed brought no usable answer, so it drops what it was doing. */
  static final class NoAnswer extends RuntimeException {
    private static final long serialVersionUID = 1;

    NoAnswer(Object reply) {
      super("the cluster answered " + reply);
    }
  }

  /** What all clients share. {@code allocated} gathers the ids for the last look. */
  record Shared(Wire wire, Wire json, Duration window, Queue<IdsReply> allocated) {
    private static final Duration LONGEST_BEAT = Duration.ofSeconds(20);

    Shared(Wire wire, Wire json, Duration window) {
      this(wire, json, window, new ConcurrentLinkedQueue<>());
    }

    /** The pace of occasional work: the window, unless that is so long that little would happen. */
    Duration beat() {
      return Comparators.min(window, LONGEST_BEAT);
    }
  }

  private record Errand(long due, Runnable work) {}

  private static final Duration LATEST_REPEAT = Duration.ofMinutes(4);
  private static final int MOST_FETCHED = 8;

  final SplittableRandom random;
  final Shared shared;
  private final String name;
  private final Caller caller;
  private final PriorityQueue<Errand> errands =
      new PriorityQueue<>(Comparator.comparingLong(Errand::due));
  private long requests;
  private long acknowledged;
  private int twoStepPercent;

  Client(String name, Shared shared, Caller caller, SplittableRandom random) {
    this.caller = caller;
    this.name = name;
    this.shared = shared;
    this.random = random;
  }

  /**
   * Runs the errands that are due, and then {@code step} unless they made a commit. Returns how
   * many commits were made.
   */
  long work(Runnable step) {
    long before = acknowledged;
    try {
      while (!errands.isEmpty() && errands.peek().due - System.nanoTime() <= 0) {
        errands.remove().work.run();
      }
      if (acknowledged == before) {
        step.run();
      }
    } catch (NoAnswer e) {
      Time.sleep(Duration.ofMillis(100));
    }
    return acknowledged - before;
  }

  /** Plans work for a random moment between the two delays. */
  void later(Duration from, Duration to, Runnable work) {
    errands.add(
        new Errand(System.nanoTime() + random.nextLong(from.toNanos(), to.toNanos() + 1), work));
  }

  /** Plans work for about when an object that was used just now is reclaimed. */
  void atWindowsEnd(Runnable work) {
    later(shared.window.minusMillis(500), shared.window.plusMillis(1500), work);
  }

  /** From now on it prepares so many of its commits first, and gives some of those up. */
  void prepareSome(int percent) {
    twoStepPercent = percent;
  }

  boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  long allocate(int count) {
    Message reply =
        caller.call(WinnowGrpc.getIdsMethod(), IdsRequest.newBuilder().setCount(count).build());
    if (!(reply instanceof IdsReply ids)) {
      throw new NoAnswer(reply);
    }
    shared.allocated.add(ids);
    return ids.getFirst();
  }

  /** Reads the newest state. Some snapshots are read again, inside the window or outside it. */
  List<StoredObject> read(List<Long> ids) {
    var request = ReadRequest.newBuilder().addAllIds(ids);
    Message reply = caller.call(WinnowGrpc.getReadMethod(), request.build());
    if (!(reply instanceof ReadReply read) || read.getObjectsCount() != ids.size()) {
      throw new NoAnswer(reply);
    }
    if (chance(8)) {
      revisit(() -> caller.call(WinnowGrpc.getReadMethod(), request.setAt(read.getTid()).build()));
    }
    sometimesFetch(ids, read.getTid(), read.getHistory());
    return read.getObjectsList();
  }

  private void revisit(Runnable again) {
    if (chance(50)) {
      atWindowsEnd(again);
    } else {
      later(Duration.ZERO, shared.window, again);
    }
  }

  /** Either at once, when gateways and stores may not have heard of the TID, or later. */
  private void sometimesFetch(List<Long> ids, long tid, String history) {
    if (history.isEmpty() || ids.size() > MOST_FETCHED || !chance(12)) {
      return;
    }
    var request = FetchRequest.newBuilder().addAllIds(ids).setAt(tid).setHistory(history);
    request.setReferents(chance(25) ? 0 : random.nextInt(40));
    if (chance(30)) {
      request
          .setReferentBytes(random.nextInt(1, 2_000))
          .setLargestReferent(random.nextInt(1, 200))
          .addSkip(ids.getLast() + 1);
    }
    Runnable fetch = () -> caller.call(WinnowGrpc.getFetchMethod(), request.build());
    if (chance(50)) {
      fetch.run();
    } else {
      revisit(fetch);
    }
  }

  void explain(long id) {
    anyWire()
        .attempt(
            WinnowGrpc.getExplainMethod(),
            ExplainRequest.newBuilder().setId(id).build(),
            Duration.ofSeconds(2));
  }

  /** Of what has waited longest, or else of what was detached in the last seconds. */
  void preview() {
    var request = PreviewRequest.newBuilder().setCandidates(5000);
    if (chance(50)) {
      shared
          .wire
          .status()
          .ifPresent(status -> request.setSince(status.getTid() - 2 * Entry.SECOND));
    }
    anyWire().attempt(OperatorGrpc.getPreviewMethod(), request.build(), Duration.ofSeconds(70));
  }

  Wire anyWire() {
    return chance(50) ? shared.wire : shared.json;
  }

  Write write(long id, long version, List<Long> refs) {
    int dice = random.nextInt(1000);
    byte[] body =
        new byte
            [dice < 950
                ? random.nextInt(16, 128)
                : dice < 998 ? random.nextInt(1000, 5000) : 30_000];
    random.nextBytes(body);
    ErasureCheck.mark(body, id);
    return Write.newBuilder()
        .setId(id)
        .setVersion(version)
        .addAllRefs(refs)
        .setData(ByteString.copyFrom(body))
        .build();
  }

  Write rewrite(StoredObject object, List<Long> refs) {
    return write(object.getId(), object.getVersion(), refs);
  }

  boolean commit(List<Write> writes) {
    return commit(CommitRequest.newBuilder().addAllWrites(writes));
  }

  /** A commit without which the work cannot go on. */
  void require(List<Write> writes) {
    if (!commit(writes)) {
      throw new NoAnswer("a commit with a failure");
    }
  }

  /**
   * Some requests go through two gateways at once, some are given up on too soon, and some are sent
   * again minutes later.
   */
  boolean commit(CommitRequest.Builder content) {
    CommitRequest request = content.setRequestId(name + "/" + requests++).build();
    if (chance(twoStepPercent)) {
      boolean finished = new Coordinator(this, caller).commit(request);
      acknowledged += finished ? 1 : 0;
      return finished;
    }
    CompletableFuture<Void> twin =
        chance(2) ? Parallel.start(() -> send(request)) : CompletableFuture.completedFuture(null);
    if (chance(1)) {
      shared.wire.attempt(
          WinnowGrpc.getCommitMethod(), request, Duration.ofMillis(random.nextInt(1, 20)));
    }
    Message reply = send(request);
    Parallel.join(twin);
    if (!(reply instanceof CommitReply committed)) {
      return false;
    }
    acknowledged++;
    if (chance(2)) {
      planRepeat(request);
    }
    sometimesFetch(
        Lists.transform(request.getWritesList(), Write::getId),
        committed.getTid(),
        committed.getHistory());
    return true;
  }

  private void planRepeat(CommitRequest request) {
    Write first = request.getWrites(0);
    CommitRequest repeat =
        chance(75)
            ? request
            : request.toBuilder()
                .setWrites(0, write(first.getId(), first.getVersion(), first.getRefsList()))
                .build();
    long planned = System.nanoTime();
    later(
        Duration.ZERO,
        chance(50) ? Duration.ofSeconds(10) : LATEST_REPEAT,
        () -> {
          if (Time.since(planned).compareTo(LATEST_REPEAT) < 0) {
            send(repeat);
          }
        });
  }

  private Message send(CommitRequest request) {
    return caller.call(WinnowGrpc.getCommitMethod(), request);
  }
}
