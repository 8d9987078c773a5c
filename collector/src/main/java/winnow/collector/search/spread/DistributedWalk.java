package winnow.collector.search.spread;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.Lens;
import winnow.collector.reading.SlowNodes;
import winnow.collector.search.ScanPermit;
import winnow.collector.search.SearchCalls.Along;
import winnow.collector.search.SearchCalls.Followed;
import winnow.collector.search.SearchCalls.Halt;
import winnow.collector.search.SearchContext;
import winnow.collector.search.spread.SpreadCalls.Report;
import winnow.model.IdSet;
import winnow.replica.chain.Joiner;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * The coordinator's part in a flood that workers run. Until the end it handles only counts.
 *
 * <p>It polls all workers, again and again. The flood has run out when two polls in a row find
 * every worker idle and unchanged: a sender is not idle until its receiver has counted the change.
 * A worker that is {@link WorkerLosses lost}, or is far slower than the others, is replaced, and
 * the others send the new ones its share again.
 */
public final class DistributedWalk {
  private static final Logger LOG = LoggerFactory.getLogger(DistributedWalk.class);

  /** Polls are this fraction of the flood's age apart, which is how far it overruns an anchor. */
  private static final int PAUSE_DIVISOR = 16;

  private static final long LONGEST_PAUSE_MS = 100;

  /** While the end is far off, polls would only take time from the worker on this node. */
  private static final long LONGEST_BUSY_PAUSE_MS = 400;

  /**
   * It is on a chain if a hop visits fewer rows than so many times the distance between samples.
   */
  private static final long NARROW = 4;

  /** A node's workers may hold one part in so many of its heap for a flood down the supports. */
  private static final int HEAP_PARTS = 4;

  /** How often a flood that has run out renews its marks, in the time that they last. */
  private static final int RENEWALS = 4;

  private final SearchContext context;
  private final Loop loop;
  private final WorkerGroup workerGroup;
  private final WorkerLosses losses;
  private final IdSet dead;
  private final Outbox seeds;
  private final boolean adopted;
  private final ScanPermit scan;
  private final boolean mayJump;
  private final Joiner joiner;

  /** The partitions that have left a slow node. Once is enough: their rows may be the cause. */
  private final BitSet moved = new BitSet();

  private final IdSet jumps = new IdSet();

  /** For a flood that only workers run: it is cut short after about so many rows. */
  private long mostRows = Long.MAX_VALUE;

  /** And after so many hops, if it is narrow. */
  private long mostHops;

  private boolean cutShort;
  private boolean surveys;
  private Plan plan;
  private boolean planConfirmed;
  private boolean running = true;
  private int partitionsReplaced;
  private long depth;
  private long mostWaiting;

  /**
   * In a fiber: takes over the flood that an earlier sweep began from the same ids, or else enlists
   * workers. {@link #dismiss} must follow.
   *
   * @param dead objects whose referrers are all among them, or else the fence
   * @param pieces stands for the pieces that the lens shows, whichever attempt logged them
   * @param mayJump false to begin anew, and to visit each link of a chain only after the one before
   */
  public DistributedWalk(
      SearchContext context,
      Along along,
      IdSet from,
      IdSet dead,
      long pieces,
      ScanPermit scan,
      boolean mayJump) {
    this.context = context;
    this.dead = dead;
    this.scan = scan;
    this.mayJump = mayJump;
    joiner = new Joiner(context.limits().mostShared());
    loop = context.replica().loop();
    workerGroup = new WorkerGroup(context, along == Along.FENCED);
    losses = new WorkerLosses(context);
    Lens lens = new Lens(context.view().lens().side(), context.view().lens().asOf(), pieces);
    var name = new Plan.Name(context.replica().partition(), along, lens, from.next(0), from.size());
    // An early sweep would only lose by the lower horizon that older marks call for. Marks that
    // were made under another sweep limit may include orphans that now await approval.
    long limitSetAt = context.view().allowance().limitSetAt();
    Optional<Plan> left =
        (mayJump ? workerGroup.find(name) : Optional.<Plan>empty())
            .filter(old -> !context.isEarly() || old.since() >= context.view().horizon())
            .filter(old -> old.view().allowance().limitSetAt() == limitSetAt);
    adopted = left.isPresent();
    Plan first =
        left.orElseGet(
            () -> {
              var workers = workerGroup.enlist(workerGroup.allPartitions(), givenToWorkers(along));
              return new Plan(
                  name,
                  context.view().position(),
                  0,
                  context.view(),
                  context.walker(true),
                  workers,
                  List.of());
            });
    plan = first.next(context.view(), context.walker(true), first.workers());
    seeds = new Outbox(context.replica(), context.limits(), () -> running);
    seeds.follow(plan);
    seeds.add(new IdSet(), from, new IdSet());
    context.replica().counters().get(adopted ? "searches_resumed" : "searches_spread").increment();
  }

  /** In a fiber: a flood down the supports that is cut short after about so many rows. */
  public static DistributedWalk downTheSupports(
      SearchContext context, Along along, IdSet from, long mostRows) {
    var flood = new DistributedWalk(context, along, from, new IdSet(), 0, new ScanPermit(), false);
    flood.mostRows = mostRows;
    flood.mostHops = context.limits().spreading().roundTrips();
    return flood;
  }

  /** In a fiber: a flood along {@link Along#FENCED}. The fence must include its starts. */
  public static DistributedWalk within(
      SearchContext context, IdSet from, IdSet fence, long mostHops) {
    var flood = new DistributedWalk(context, Along.FENCED, from, fence, 0, new ScanPermit(), false);
    flood.mostHops = mostHops;
    return flood;
  }

  /** Whether one of those two has left something out. Neither can jump, so a long chain does it. */
  public boolean wasCutShort() {
    return cutShort;
  }

  /** The position from which its rows were read. A later use may have gone unseen. */
  public long since() {
    return plan.since();
  }

  /** How many messages followed one another, at most. */
  public long depth() {
    return depth;
  }

  /** The links that it has jumped to. If it ended early, it may not have visited them all. */
  public IdSet jumps() {
    return jumps;
  }

  /** Whether what it visited may have gaps, if it ended early. */
  public boolean mayHaveJumped() {
    return surveys;
  }

  /**
   * In a fiber: the whole flood, as if one partition had answered for it. It tells how much has
   * been visited as it goes.
   */
  public Followed run(LongConsumer progress) {
    long beganMs = loop.millis();
    List<OptionalLong> before = List.of();
    while (true) {
      context.checkStillWanted();
      seeds.flush(0);
      boolean seeded = seeds.isIdle();
      List<Report> reports = poll();
      progress.accept(reports.stream().mapToLong(Report::visited).sum());
      Optional<Followed> halted = reports.stream().flatMap(r -> r.halted().stream()).findFirst();
      if (halted.isPresent()) {
        return halt(halted.get());
      }
      boolean idle = seeded && planConfirmed && reports.stream().allMatch(Report::idle);
      List<OptionalLong> changes = reports.stream().map(r -> OptionalLong.of(r.changes())).toList();
      if (idle && changes.equals(before)) {
        long walkedMs = loop.millis() - beganMs;
        WorkerResults all = new WorkerResults(workerGroup);
        if (all.run(plan.workers(), changes)) {
          LOG.info(
              "sweep {} found {} objects along {} with {} workers in {} ms, and gathered them in {} ms",
              context.sweep(),
              all.visited.size(),
              plan.name().along(),
              plan.workers().size(),
              walkedMs,
              loop.millis() - beganMs - walkedMs);
          return ranOut(all);
        }
      }
      if (!idle || !before.isEmpty()) {
        boolean busy = mostWaiting > context.limits().followRows();
        long longestMs = busy ? LONGEST_BUSY_PAUSE_MS : LONGEST_PAUSE_MS;
        loop.sleep(Math.clamp((loop.millis() - beganMs) / PAUSE_DIVISOR, 1, longestMs));
      }
      before = idle ? changes : List.of();
    }
  }

  /** Stops the workers, without waiting. Marks that they keep are for the next attempt. */
  public void dismiss(boolean keepMarks) {
    running = false;
    plan.workers().forEach(worker -> dismiss(worker, keepMarks));
  }

  private void dismiss(Plan.Contact worker, boolean keepMarks) {
    var request = new SpreadCalls.Dismiss(worker.host(), worker.id(), context.sweep(), keepMarks);
    long timeoutMs = context.limits().sweeping().quickTimeoutMs();
    context.replica().network().call(worker.address(), request, timeoutMs);
  }

  /** A fetch makes a worker keep its marks for longer. This one asks for nothing. */
  private void keepMarksUntilDismissed() {
    loop.after(
        context.limits().spreading().marksMs() / RENEWALS,
        () -> {
          if (running) {
            for (Plan.Contact worker : plan.workers()) {
              workerGroup.callOnce(worker.address(), SpreadCalls.Fetch.nothing(worker));
            }
            keepMarksUntilDismissed();
          }
        });
  }

  /** Returns the reports that came, and replaces the workers that are lost. */
  private List<Report> poll() {
    List<Plan> news = planConfirmed ? List.of() : List.of(plan);
    List<Promise<Report>> replies = new ArrayList<>();
    for (Plan.Contact worker : plan.workers()) {
      var request =
          new SpreadCalls.Poll(worker.host(), worker.id(), news, mostWaiting, surveys, cutShort);
      replies.add(workerGroup.fork(() -> workerGroup.call(worker.address(), request)));
    }
    Map<Plan.Contact, Report> answers = new LinkedHashMap<>();
    IdSet gone = new IdSet();
    Map<String, Effort> efforts = new TreeMap<>();
    for (int i = 0; i < replies.size(); i++) {
      Plan.Contact worker = plan.workers().get(i);
      Report report = WorkerGroup.answer(replies.get(i)).orElse(null);
      if (report == null ? !workerGroup.isUp(worker) : report.isOfNoWorker()) {
        gone.add(worker.id());
      } else if (report != null) {
        answers.put(worker, report);
        efforts.merge(worker.address(), report.effort(), Effort::beside);
      }
    }
    List<Report> reports = List.copyOf(answers.values());
    for (Report report : reports) {
      if (report.sweep() != context.sweep() || report.version() != plan.version()) {
        throw new Unavailable("another sweep has taken this search over");
      }
      depth = Math.max(depth, report.depth());
    }
    IdSet lost = losses.among(plan.workers(), gone, answers, seeds.unreachable());
    jumpAlongChains(reports);
    cutShort |= plan.name().along().isOfAFall() && hasGoneTooFar(reports);
    cutShort |= holdsTooMuch(answers);
    mostWaiting = reports.stream().mapToLong(Report::waiting).max().orElse(0);
    plan.workers().stream()
        .filter(worker -> lost.contains(worker.id()))
        .forEach(worker -> context.copies().shun(worker.address()));
    if (!reports.stream().allMatch(Report::idle)) {
      lost.addAll(tooSlow(efforts, isNarrow(reports)));
    }
    planConfirmed = lost.isEmpty() && reports.size() == replies.size();
    if (!lost.isEmpty()) {
      replace(lost);
    }
    return reports;
  }

  /**
   * The workers whose partitions are to move to quicker copies. A wide flood waits for the node
   * that reads slowest, and a narrow one also for the node that answers latest.
   */
  private IdSet tooSlow(Map<String, Effort> efforts, boolean narrow) {
    SlowNodes slow = context.copies().slow();
    // Only a young flood is bound by this, and a share of one is cheap to walk again.
    long patienceMs = context.limits().sweeping().patienceMs() / 2;
    List<String> readSlowly = Effort.slowAmong(efforts, patienceMs);
    readSlowly.forEach(slow::add);
    IdSet leaving = new IdSet();
    for (Plan.Contact worker : plan.workers()) {
      boolean holdsUp =
          narrow ? slow.contains(worker.address()) : readSlowly.contains(worker.address());
      if (holdsUp && Arrays.stream(worker.partitions()).allMatch(this::mayMove)) {
        leaving.add(worker.id());
        Arrays.stream(worker.partitions()).forEach(moved::set);
      }
    }
    return leaving;
  }

  private boolean mayMove(int partition) {
    return !moved.get(partition)
        && !context.copies().slow().contains(context.copies().choose(partition));
  }

  private boolean isNarrow(List<Report> reports) {
    long visited = reports.stream().mapToLong(Report::visited).sum();
    return visited / NARROW / context.limits().spreading().sampleEvery() < depth;
  }

  /** It takes every collector to have as large a heap as this one. */
  private boolean holdsTooMuch(Map<Plan.Contact, Report> answers) {
    Map<String, Long> byNode = new TreeMap<>();
    answers.forEach((worker, report) -> byNode.merge(worker.address(), report.bytes(), Long::sum));
    long most = context.replica().heap().part(HEAP_PARTS);
    return byNode.values().stream().anyMatch(bytes -> bytes > most);
  }

  private boolean hasGoneTooFar(List<Report> reports) {
    return !reports.stream().allMatch(Report::idle)
        && (reports.stream().mapToLong(Report::visited).sum() > mostRows
            || (depth > mostHops && isNarrow(reports)));
  }

  private void jumpAlongChains(List<Report> reports) {
    CollectorTuning.Spreading limits = context.limits().spreading();
    if (mayJump
        && !surveys
        && isNarrow(reports)
        && depth > limits.roundTrips()
        && scan.isGiven(context, depth)) {
      surveys = true;
      context.replica().counters().get("searches_surveyed").increment();
    }
    for (Report report : reports) {
      IdSet ahead = joiner.add(report.news().pieces(), report.news().visited());
      jumps.addAll(ahead);
      seeds.add(new IdSet(), ahead, new IdSet());
    }
  }

  private void replace(IdSet lost) {
    List<Plan.Contact> workers = new ArrayList<>();
    List<Integer> orphaned = new ArrayList<>();
    for (Plan.Contact worker : plan.workers()) {
      if (lost.contains(worker.id())) {
        dismiss(worker, false);
        Arrays.stream(worker.partitions()).forEach(orphaned::add);
      } else {
        workers.add(worker);
      }
    }
    partitionsReplaced += orphaned.size();
    if (partitionsReplaced > SpreadCalls.ATTEMPTS * context.replica().partitions()) {
      throw new Unavailable("the collectors keep losing their parts of a search");
    }
    context.replica().counters().get("search_shares_replaced").add(orphaned.size());
    workers.addAll(workerGroup.enlist(orphaned, givenToWorkers(plan.name().along())));
    plan = plan.next(context.view(), context.walker(true), workers);
    seeds.follow(plan);
  }

  /** The way to an anchor that an earlier sweep took may have been cut since. */
  private Followed halt(Followed halted) {
    WorkerResults part = new WorkerResults(workerGroup);
    dismiss(true);
    if (halted.halt().keeps() && !adopted) {
      part.run(plan.workers(), plan.workers().stream().map(_ -> OptionalLong.empty()).toList());
    }
    dismiss(false);
    if (adopted && halted.halt() != Halt.CLAIMED) {
      throw new Unavailable("a search that was taken over came to an anchor, and starts again");
    }
    noteCopies();
    return halted.haltedAfter(part.visited);
  }

  private Followed ranOut(WorkerResults all) {
    if (isUpward() && !all.presumed.without(dead).isEmpty()) {
      dismiss(false);
      throw new Unavailable("part of this set hangs from objects that are not known to be dead");
    }
    noteCopies();
    keepMarksUntilDismissed();
    return Followed.ranOut(all.visited, all.spared, all.due, all.aside, all.shared.toLongArray());
  }

  private void noteCopies() {
    for (Plan.Contact worker : plan.everyWorker()) {
      Arrays.stream(worker.partitions())
          .forEach(partition -> context.copies().noteAsked(partition, worker.address()));
    }
  }

  private IdSet givenToWorkers(Along along) {
    return along == Along.REFERRERS || along == Along.FENCED ? dead : new IdSet();
  }

  private boolean isUpward() {
    return plan.name().along() == Along.REFERRERS;
  }
}
