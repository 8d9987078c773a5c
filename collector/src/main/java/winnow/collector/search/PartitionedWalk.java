package winnow.collector.search;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.CollectorTuning;
import winnow.collector.search.spread.DistributedWalk;
import winnow.model.IdSet;
import winnow.runtime.Promise;

/**
 * Goes over the graph along one kind of edge, holding bitmaps only.
 *
 * <p>Partitions follow their own edges and return those that leave. Each has one request in flight,
 * and none waits for another. A search for the dead that turns out long is begun again as a {@link
 * DistributedWalk}, from the same ids, so that it is the same flood whoever coordinates it.
 */
final class PartitionedWalk {
  /** Decides where a flood goes on from a reply. */
  interface Course {
    /** Returns the ids to visit next, or null to end the flood. */
    @Nullable IdSet onward(SearchCalls.Followed reply);
  }

  /** Finds the way from a flood's keeper to its start, though the flood has jumped. */
  interface GapFiller {
    /** In a fiber. Returns false if the flood must be made again without jumps. */
    boolean fill(long keeper, IdSet met);
  }

  private record Arrival(int partition, long depth, Promise<SearchCalls.Followed> reply) {}

  private final SearchContext context;
  private final SearchCalls.Along along;
  private final Findings findings;
  private final Map<Integer, Inbox> inboxes = new TreeMap<>();
  private final TreeSet<Integer> woken = new TreeSet<>();
  private final Set<Integer> busy = new HashSet<>();
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private final IdSet visited = new IdSet();

  /** Has been put in an inbox. */
  private final IdSet seen = new IdSet();

  private Promise<Boolean> arrived = new Promise<>();
  private GapFiller gapFiller = (_, _) -> false;
  private long rowsVisited;
  private long depth;

  /** For a flood that leaves no claims and finds nothing dead. */
  PartitionedWalk(SearchContext context, SearchCalls.Along along) {
    this(context, along, new Findings());
  }

  PartitionedWalk(SearchContext context, SearchCalls.Along along, Findings findings) {
    this.context = context;
    this.along = along;
    this.findings = findings;
  }

  /** Before it runs: lets each partition follow its own edges among these ids. */
  void fence(IdSet ids) {
    byPartition(ids).forEach((partition, share) -> inbox(partition).fence(share));
  }

  /** Before it runs. */
  void leaveGapsTo(GapFiller filler) {
    gapFiller = filler;
  }

  /** What the partitions have accepted, as opposed to merely looked at. */
  IdSet visited() {
    return visited;
  }

  /** Those that it has not been sent to before. */
  IdSet unseenAmong(IdSet ids) {
    return ids.without(seen);
  }

  long rowsVisited() {
    return rowsVisited;
  }

  /** How many round trips it has made one after another. */
  long depth() {
    return depth;
  }

  /** In a fiber. Returns whether the flood ran out by itself, after which it may be run again. */
  boolean run(IdSet from, Course course) {
    IdSet seeds = from;
    if (!isLong(seeds.size(), 0)) {
      enqueue(seeds);
      if (!runWhileShort(course)) {
        return false;
      }
      if (inboxes.values().stream().allMatch(Inbox::isEmpty)) {
        return true;
      }
    }
    while (!seeds.isEmpty()) {
      if (!spread(seeds, course)) {
        return false;
      }
      // The short walk may have known more of the dead than the workers did, and so gone further.
      skip(seeds);
      skip(visited);
      if (!runWhileShort(course)) {
        return false;
      }
      seeds = new IdSet();
      for (Inbox inbox : inboxes.values()) {
        seeds.addAll(inbox.drain());
      }
    }
    return true;
  }

  /** Leaves out those of the ids that are waiting to be visited. */
  void skip(IdSet ids) {
    inboxes.values().forEach(inbox -> inbox.skip(ids));
  }

  private boolean isLong(long rows, long roundTrips) {
    CollectorTuning.Spreading limits = context.limits().spreading();
    return along.maySpread()
        && context.view().background()
        && (rows > limits.rows() || roundTrips > limits.roundTrips());
  }

  /** Returns false if the course ended the flood. No request is in flight afterwards. */
  private boolean runWhileShort(Course course) {
    long depthBefore = depth;
    long asked = 0;
    woken.addAll(inboxes.keySet());
    while (true) {
      context.checkStillWanted();
      if (!isLong(asked, depth - depthBefore)) {
        dispatch();
      }
      if (busy.isEmpty()) {
        return true;
      }
      if (arrivals.isEmpty()) {
        awaitArrival();
      } else {
        context.replica().loop().giveWay();
      }
      Arrival arrival = arrivals.remove();
      SearchCalls.Followed reply = arrival.reply().await();
      busy.remove(arrival.partition());
      inbox(arrival.partition()).answered(reply);
      findings.scan.count(Math.max(0, arrival.depth() - depth));
      depth = Math.max(depth, arrival.depth());
      asked += reply.visited().size() + reply.pairs().length / 2;
      if (!absorb(reply, course)) {
        awaitStragglers();
        return false;
      }
    }
  }

  private boolean spread(IdSet seeds, Course course) {
    return spread(seeds, course, true);
  }

  /** The way from an anchor is found among what was visited, so that must have no gaps. */
  private boolean spread(IdSet seeds, Course course, boolean mayJump) {
    DistributedWalk flood =
        new DistributedWalk(
            context, along, seeds, findings.members, findings.pieces, findings.scan, mayJump);
    findings.spread.add(flood);
    IntStream.range(0, context.replica().partitions()).forEach(findings.claimedIn::add);
    SearchCalls.Followed all = flood.run(objects -> findings.walked = objects);
    if (all.halt().keeps() && flood.mayHaveJumped()) {
      IdSet met = all.visited().copy();
      met.addAll(flood.jumps());
      if (!gapFiller.fill(all.keeper(), met)) {
        return spread(seeds, course, false);
      }
    }
    depth += flood.depth();
    findings.scan.count(flood.depth());
    return absorb(all, course);
  }

  /** Otherwise floods that end early could send requests faster than they are answered. */
  private void awaitStragglers() {
    while (arrivals.size() < busy.size()) {
      awaitArrival();
    }
  }

  private void awaitArrival() {
    arrived = new Promise<>();
    arrived.await();
  }

  private boolean absorb(SearchCalls.Followed reply, Course course) {
    visited.addAll(reply.visited());
    findings.border.addAll(reply.spared());
    rowsVisited += reply.visited().size();
    findings.walked = rowsVisited;
    IdSet onward = course.onward(reply);
    if (onward == null) {
      return false;
    }
    byPartition(reply.leads().and(onward).without(visited))
        .forEach((partition, leads) -> inbox(partition).addLeads(leads));
    enqueue(onward);
    return true;
  }

  private void enqueue(IdSet ids) {
    IdSet fresh = seen.addNew(ids).without(visited);
    while (!fresh.isEmpty()) {
      byPartition(fresh.take(context.limits().condemnIds()))
          .forEach((partition, share) -> inbox(partition).add(share));
      if (!fresh.isEmpty()) {
        context.replica().loop().giveWay();
      }
    }
  }

  private void dispatch() {
    for (int partition : woken) {
      Inbox inbox = inboxes.get(partition);
      if (inbox != null && !inbox.isEmpty() && busy.add(partition)) {
        send(partition, inbox);
      }
    }
    woken.clear();
  }

  private void send(int partition, Inbox inbox) {
    boolean claims =
        along.isContested()
            && context.view().background()
            && (rowsVisited > context.limits().confirmRows()
                || depth > context.limits().searching().quickRoundTrips());
    if (claims) {
      findings.claimedIn.add(partition);
    }
    int budget = Inbox.budget(rowsVisited, busy.size(), context.limits());
    var request = inbox.take(context.view(), context.walker(claims), along, budget);
    Promise<SearchCalls.Followed> reply = ask(request);
    long deeper = depth + 1;
    reply.whenDone(
        () -> {
          arrivals.add(new Arrival(partition, deeper, reply));
          arrived.complete(true);
        });
  }

  /**
   * Most referents of an everyday orphan in other partitions are live, and often hubs, whose
   * partition is the busiest. So a quick sweep goes on without one that is late. If it did hold an
   * orphan, the release of its referrer will queue that.
   */
  private Promise<SearchCalls.Followed> ask(SearchCalls.Follow request) {
    Promise<SearchCalls.Followed> reply = context.copies().ask(request, context.view());
    if (along != SearchCalls.Along.ORPHANS
        || context.view().background()
        || context.view().judges()
        || request.partition() == context.replica().partition()) {
      return reply;
    }
    return context.replica().loop().fork(() -> awaitOrLeaveOut(request, reply));
  }

  private SearchCalls.Followed awaitOrLeaveOut(
      SearchCalls.Follow request, Promise<SearchCalls.Followed> reply) {
    if (reply.doneWithin(context.limits().sweeping().patienceMs() / 2) && reply.succeeded()) {
      return reply.await();
    }
    context.replica().counters().get("late_partitions_left_out").increment();
    findings.leftOut.addAll(request.ids());
    findings.leftOut.addAll(request.leads());
    return SearchCalls.Followed.ranOut(
        new IdSet(), new IdSet(), Long.MAX_VALUE, new IdSet(), new long[0]);
  }

  /** The partition's inbox, which the next dispatch will look at. */
  private Inbox inbox(int partition) {
    woken.add(partition);
    return inboxes.computeIfAbsent(partition, Inbox::new);
  }

  private Map<Integer, IdSet> byPartition(IdSet ids) {
    return ids.byPartition(context.replica().partitions());
  }
}
