package winnow.audit;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.IdSet;
import winnow.replica.Slices;
import winnow.replica.chain.Shortcuts;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * A plain mark over the stores' checkpoints. Each partition follows its own references and keeps
 * its own marks; this carries small shares of ids from one to another, and tells the stores where
 * to send large ones. Marks add up over calls to {@link #from}. On a long chain it also takes
 * {@link Shortcuts}.
 *
 * <p>If a store loses its marks, another copy of its partition begins again. Every other partition
 * then reads what it has marked once more, and sends that copy the references into it.
 */
final class Mark {
  private static final Logger LOG = LoggerFactory.getLogger(Mark.class);

  /** A hop takes about as long as marking so many objects. */
  private static final int OBJECTS_A_HOP = 128;

  private static final long CHAIN_CHECK_MS = 100;

  /** A node refuses large requests while it has many, and all its partitions are asked at once. */
  private static final long PIECE_BYTES = 128 << 10;

  private static final class Partition {
    Witness store;
    final Iterator<Witness> standingBy;
    final Inbound referenced = new Inbound();
    final IdSet seeds = new IdSet();

    /** All that it has ever been given. */
    final IdSet allSeeds = new IdSet();

    /** The partitions that have begun again since its last step was asked for. */
    final IdSet forgetful = new IdSet();

    long marked;
    long step;

    /** How many times the mark had changed partitions on its longest way here. */
    long hops;

    boolean working;

    /** Whether another store has sent it ids since its last step was asked for. */
    boolean offered;

    /** It takes offers only after its first step, whose reply gives this name for its memory. */
    Promise<Long> begun = new Promise<>();

    Partition(List<Witness> copies) {
      standingBy = copies.iterator();
      store = standingBy.next();
    }
  }

  /** The walks read the mark's own checkpoints, so they lead only where it would have come. */
  private final class Stores implements Shortcuts.Graph {
    @Override
    public Promise<Shortcuts.Samples> samples(int partition, long from, int every) {
      var request = new Calls.GetSamples(partition, run, from, every);
      return loop.fork(() -> partitions.get(partition).store.ask(request));
    }

    @Override
    public Promise<Shortcuts.Links> links(int partition, IdSet ids) {
      var request = new Calls.GetRefs(partition, run, ids);
      return loop.fork(() -> partitions.get(partition).store.ask(request));
    }
  }

  private final Loop loop;
  private final Calls.Run run;
  private final AuditTuning tuning;
  private final List<Partition> partitions;
  private final ArrayDeque<Promise<Boolean>> workers = new ArrayDeque<>();
  private final IdSet missing = new IdSet();
  private final Shortcuts shortcuts;
  private final Shortcuts.Route route;
  private boolean onAChain;
  private @Nullable Unavailable failure;
  private long marked;
  private @Nullable IdSet listed;

  /** The hops, and the objects marked, when it last checked whether it is on a chain. */
  private long hopsAtCheck;

  private long markedAtCheck;

  /**
   * @param stores for each partition, the copies that may mark, best first
   */
  Mark(Loop loop, Calls.Run run, List<List<Witness>> stores, AuditTuning tuning) {
    this.tuning = tuning;
    this.loop = loop;
    this.run = run;
    partitions = stores.stream().map(Partition::new).toList();
    shortcuts =
        new Shortcuts(new Stores(), stores.size(), tuning.sampleEvery(), tuning.requestIds());
    route = shortcuts.along();
  }

  /** In a fiber: marks all that the seeds reach, and returns how many objects that newly marked. */
  long from(IdSet seeds) {
    long before = marked;
    Map<Integer, IdSet> shares = seeds.byPartition(partitions.size());
    for (Partition partition : partitions) {
      IdSet share = shares.getOrDefault(partition.store.partition(), new IdSet());
      partition.seeds.addAll(share);
      partition.allSeeds.addAll(share);
      // Each takes a first step, by which it can later tell that it has lost its marks.
      if (partition.step == 0 || !partition.seeds.isEmpty()) {
        wake(partition);
      }
    }
    awaitWorkers();
    return marked - before;
  }

  private void awaitWorkers() {
    while (!workers.isEmpty()) {
      if (onAChain && !shortcuts.isDone() && !workers.element().isDone()) {
        shortcuts.advance();
      } else if (workers.element().doneWithin(CHAIN_CHECK_MS)) {
        workers.remove().await();
      }
    }
  }

  /** In a fiber: like {@link #from}, but returns the objects that it newly marked. */
  IdSet listFrom(IdSet seeds) {
    IdSet ids = new IdSet();
    listed = ids;
    from(seeds);
    listed = null;
    return ids;
  }

  /** Ids that a marked object refers to, and that name no object. */
  IdSet missing() {
    return missing;
  }

  /** In a fiber. */
  IdSet unmarked() {
    return unmarked(_ -> true);
  }

  /** In a fiber: those in some partitions. */
  IdSet unmarked(IntPredicate wanted) {
    return gather(
        (store, found) -> {
          for (long from = 0; from != Slices.END && wanted.test(store.partition()); ) {
            Calls.Unmarked slice = store.ask(new Calls.GetUnmarked(store.partition(), run, from));
            found.accept(slice.ids());
            from = slice.next();
          }
        });
  }

  /** In a fiber: the other objects that any of these refers to. It marks nothing. */
  IdSet referentsOf(IdSet ids) {
    Map<Integer, IdSet> shares = ids.byPartition(partitions.size());
    return gather(
        (store, found) -> {
          // A copy, since another store is asked for the whole share if this one fails.
          for (IdSet rest = shares.getOrDefault(store.partition(), new IdSet()).copy();
              !rest.isEmpty(); ) {
            IdSet piece = takePiece(rest, tuning.requestIds());
            found.accept(store.ask(new Calls.GetReferents(store.partition(), run, piece)).ids());
          }
        });
  }

  /** Removes as many of the ids as one request or record may carry. */
  static IdSet takePiece(IdSet ids, int most) {
    long pieces = Math.max(1, Math.ceilDiv(ids.bytes(), PIECE_BYTES));
    return ids.take(Math.clamp(Math.ceilDiv(ids.size(), pieces), 1, most));
  }

  /** Asks every partition at once, and joins the answers. One that fails is marked elsewhere. */
  private IdSet gather(BiConsumer<Witness, Consumer<IdSet>> question) {
    IdSet ids = new IdSet();
    for (List<Partition> unasked = partitions; !unasked.isEmpty(); awaitWorkers()) {
      Map<Partition, Unavailable> failed = new LinkedHashMap<>();
      Function<Partition, Boolean> ask =
          partition -> {
            try {
              question.accept(partition.store, some -> tuning.collect(some, ids));
            } catch (Unavailable e) {
              failed.put(partition, e);
            }
            return true;
          };
      Promise.awaitAll(unasked.stream().map(it -> loop.fork(() -> ask.apply(it))).toList());
      failed.forEach(this::moveOn);
      unasked = List.copyOf(failed.keySet());
    }
    return ids;
  }

  /** Has the partition begin again on its next copy, or else throws the cause. */
  private void moveOn(Partition partition, Unavailable cause) {
    // A new copy could not tell which objects an earlier call had marked.
    if (listed != null
        || failure != null
        || !partition.store.hasFailed()
        || !partition.standingBy.hasNext()) {
      throw cause;
    }
    partition.store = partition.standingBy.next();
    LOG.info("the mark goes on with {}: {}", partition.store, cause.getMessage());
    marked -= partition.marked;
    partition.marked = 0;
    partition.step = 0;
    partition.seeds.addAll(partition.allSeeds);
    if (partition.begun.isDone()) {
      partition.begun = new Promise<>();
    }
    for (Partition other : partitions) {
      if (other != partition) {
        other.forgetful.add(partition.store.partition());
      }
      wake(other);
    }
  }

  private void checkForChain(long hops) {
    if (onAChain || hops - hopsAtCheck < tuning.chainHops()) {
      return;
    }
    // A partition can say what is unmarked only after its first step.
    boolean allBegun = partitions.stream().allMatch(each -> each.step > 1 || !each.working);
    onAChain = allBegun && marked - markedAtCheck < (hops - hopsAtCheck) * OBJECTS_A_HOP;
    hopsAtCheck = hops;
    markedAtCheck = marked;
  }

  private void goOnFrom(IdSet referenced) {
    referenced
        .byPartition(partitions.size())
        .forEach(
            (to, ids) -> {
              partitions.get(to).referenced.addAll(ids);
              wake(partitions.get(to));
            });
  }

  private void wake(Partition partition) {
    if (!partition.working) {
      partition.working = true;
      workers.add(loop.fork(() -> work(partition)));
    }
  }

  /** A failure that no other copy makes good ends all the work, lest it disturb the next mark. */
  private boolean work(Partition partition) {
    try {
      while (partition.working) {
        try {
          takeSteps(partition);
        } catch (Unavailable e) {
          moveOn(partition, e);
        }
      }
      return true;
    } catch (Unavailable e) {
      failure = e;
      partition.begun.fail(e);
      throw e;
    }
  }

  private static Calls.Recipient onceBegun(Partition partition) {
    partition.begun.await();
    return new Calls.Recipient(partition.store.partition(), partition.store.node().address());
  }

  private void takeSteps(Partition partition) {
    List<Partition> recipients = List.of();
    Calls.Marked reply;
    do {
      List<Calls.Recipient> addressed = recipients.stream().map(Mark::onceBegun).toList();
      if (failure != null) {
        throw failure;
      }
      partition.offered = false;
      var request =
          new Calls.Mark(
              partition.store.partition(),
              run,
              partition.step++,
              partition.referenced.takePiece(),
              takePiece(partition.seeds, tuning.requestIds()),
              listed != null,
              addressed,
              partition.forgetful.take(Integer.MAX_VALUE).toArray());
      do {
        reply = partition.store.ask(request);
      } while (reply.isPending());
      partition.begun.complete(reply.memory());
      if (partition.begun.await() != reply.memory()) {
        throw partition.store.fail("has lost its marks");
      }
      for (Partition recipient : recipients) {
        recipient.offered = true;
        recipient.hops = Math.max(recipient.hops, partition.hops + 1);
        wake(recipient);
      }
      recipients = Arrays.stream(reply.large()).mapToObj(to -> partitions.get((int) to)).toList();
      marked += reply.objects();
      partition.marked += reply.objects();
      if (listed != null) {
        tuning.collect(reply.ids(), listed);
      }
      tuning.collect(reply.missing(), missing);
      for (Calls.Frontier frontier : reply.elsewhere()) {
        Partition other = partitions.get(frontier.partition());
        other.referenced.addAll(frontier.ids());
        tuning.requireRoom(other.referenced.bytes());
        other.hops = Math.max(other.hops, partition.hops + 1);
        wake(other);
        if (onAChain) {
          goOnFrom(route.beyond(frontier.ids()));
        }
      }
      checkForChain(partition.hops);
    } while (reply.more()
        || partition.offered
        || !partition.forgetful.isEmpty()
        || !partition.referenced.isEmpty()
        || !partition.seeds.isEmpty());
    partition.working = false;
  }
}
