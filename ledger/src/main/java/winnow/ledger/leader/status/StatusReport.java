package winnow.ledger.leader.status;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.ledger.leader.ConfiguredSettings;
import winnow.ledger.leader.reclaim.WrongIndexWatch;
import winnow.ledger.leader.window.PruningFloor;
import winnow.ledger.overload.Throttle;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.placement.Shortfalls;
import winnow.ledger.placement.Survival;
import winnow.ledger.state.LedgerState;
import winnow.model.Member;
import winnow.model.Repairs;
import winnow.model.Role;
import winnow.model.Standby;
import winnow.model.SweepLimit;
import winnow.model.Topology;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Heartbeat;
import winnow.model.message.LimitCalls;
import winnow.model.message.Request;
import winnow.model.message.Status;
import winnow.model.message.Upkeep;
import winnow.replica.Peers;

/** Puts the leader's knowledge into a status. */
public final class StatusReport {
  private static final long NOTEWORTHY_LAG_MS = 10_000;
  private static final long LATE_ERASURE_MS = 60_000;
  private static final long SLOW_SYNC_MS = 100;
  private static final int MAX_NAMED = 8;
  private static final int MAX_QUOTED_CHARS = 60;

  private final LedgerState state;
  private final Topology topology;
  private final NodeReports roster;
  private final Peers peers;
  private final List<String> ledgers;
  private final List<Status.Sweep> asked;
  private final List<Status.Sweep> sweeps;
  private final Status.Transactions prepared;
  private final boolean isStandby;
  private final List<String> blockers = new ArrayList<>();

  public StatusReport(
      LedgerState state,
      NodeReports roster,
      Peers peers,
      List<Status.Sweep> asked,
      List<Status.Sweep> sweeps,
      Status.Transactions prepared) {
    this.prepared = prepared;
    this.state = state;
    this.roster = roster;
    this.peers = peers;
    ledgers = state.ledgers(peers.ledgers());
    this.asked = asked;
    this.sweeps = sweeps;
    topology = state.topology();
    isStandby = state.lastImport().isStandby();
  }

  /** The nodes on which health depends: the ledger's members, and those with partitions. */
  public static List<Member> holders(LedgerState state, NodeReports roster, Peers peers) {
    Topology topology = state.topology();
    Stream<Member> members =
        roster.up().stream()
            .map(Heartbeat::member)
            .filter(node -> state.ledgers(peers.ledgers()).contains(node.address()));

    Stream<Topology.Node> placed =
        Stream.of(Role.STORE, Role.COLLECTOR)
            .flatMap(role -> topology.placement(role).stream())
            .flatMapToInt(IntStream::of)
            .distinct()
            .mapToObj(topology.nodes()::get);
    return Stream.concat(members, placed.map(Topology.Node::member)).toList();
  }

  /** {@code unconfirmed} is what a {@link IncarnationCheck} found. */
  public Status build(
      List<String> unconfirmed,
      Lags lags,
      Optional<String> windowStopped,
      Optional<String> doubtAboutTheLog,
      Status.Detached detached,
      Status.Backup backup,
      Status.Standby standby,
      Optional<String> memberChange) {
    findUnhealthy();
    memberChange.ifPresent(blockers::add);
    Shortfalls shortfalls = Shortfalls.find(topology, roster, state.clockMs());
    note(
        "some partitions lack a third copy or a third rack, until these stores have taken them",
        shortfalls.willTake().stream());
    note("nodes that have just stopped or restarted", unconfirmed.stream());
    boolean hasRoom = roster.up().stream().noneMatch(node -> node.storesCommits() && node.full());
    boolean healthy = blockers.isEmpty() && windowStopped.isEmpty() && hasRoom;
    if (isStandby) {
      describeStandby();
    }
    findWhatHoldsBackReclaiming();
    note(
        "detached objects that commits have kept using for over two windows",
        state.detached().inUse().stream()
            .map(set -> set.id() + " (in a set of " + set.objects() + ")"));
    findWhatDelaysWindows(windowStopped);
    note("erasure is over a minute late", lags.storesErasingLaterThan(LATE_ERASURE_MS));
    if (lags.logErasureMs() > LATE_ERASURE_MS) {
      blockers.add(
          "erasure waits: the ledger's log, with its bodies, is kept for stores that are down, behind or copying, or a ledger member is slow to delete it");
    }
    note(
        "some partitions lack a third copy or a third rack, or cannot leave a draining store, because a copy would fill these stores past "
            + Shortfalls.MOST_FILL_PERCENT
            + "%",
        shortfalls.lackRoom().stream());
    note(
        "partitions with two copies in one rack, whose loss would take both",
        partitions(shortfalls.sharingARack()::get));
    note(
        "ledger members that gave up the lead because their disk, network or cores are slow",
        slowPredecessor());
    findSettingsThatDiffer();
    findNodesToLookAfter();
    Status.Slowed slowed = Throttle.describe(state);
    if (slowed.writeLimit() > 0) {
      blockers.add(
          "commits are slowed to "
              + slowed.writeLimit()
              + " written objects a second, because "
              + slowed.stages()
              + " cannot follow more");
    }
    long lostBodies = findLostBodies();

    long now = state.clockMs();
    long tid = state.newest().lastCommit();
    doubtAboutTheLog.ifPresent(blockers::add);
    if (state.tokens().hasSuspended(state.clock().time().wallMs())) {
      blockers.add(
          "named tokens are suspended, since a revocation may be lost; check 'winnow token list', and run 'winnow token reinstate'");
    }
    LedgerState.Totals totals = state.totals();
    List<Status.Hold> holds =
        state.holds().stream()
            .map(
                hold ->
                    new Status.Hold(
                        hold.name(), hold.floor(), hold.untilMs() - now, hold.fromTid()))
            .toList();
    return new Status(
        tid,
        Math.min(tid, state.analysed().position()),
        state.clock().graceMs(),
        isStandby ? 0 : lags.analysisMs(),
        isStandby ? 0 : lags.reclaimMs(),
        lags.purgeMs(),
        lags.erasureMs(),
        lostBodies,
        totals.objectsReclaimed(),
        totals.bytesReclaimed(),
        healthy,
        state.pauses(),
        windowStopped.orElse(""),
        state.windowDelayMs(),
        state.windowsRestarted(),
        blockers,
        totals.commits(),
        topology.partitions(),
        state.questions().limit(),
        state.judged().reachable(),
        peers.self().name(),
        describeNodes(new Heartbeat.Counter(Upkeep.OTHER_ERASURE_LAG_MS, lags.otherErasureMs())),
        holds,
        allSweeps(),
        state.lastAudit().findings(),
        WrongIndexWatch.describe(state),
        state.bodiesHoldIdsAt() != 0,
        detached,
        backup,
        prepared,
        slowed,
        topology.clusterVersion(),
        resilience(shortfalls, unconfirmed),
        standby);
  }

  private Status.Resilience resilience(Shortfalls shortfalls, List<String> unconfirmed) {
    long now = state.clockMs();
    Repairs repairs = topology.repairs();
    Survival survival = new Survival(topology, ledgers, roster, Set.copyOf(unconfirmed), now);
    if (isStandby) {
      survival.leaveOutTheIndex();
    }
    return new Status.Resilience(
        ledgers,
        topology.ledger().wanted(),
        survival.neededFor(1),
        survival.neededFor(2),
        List.copyOf(shortfalls.lackRoom()),
        repairs.afterMs(),
        repairs.maintenance().stream()
            .filter(it -> now < it.untilMs())
            .map(it -> new Status.Maintenance(it.rack(), it.untilMs() - now))
            .toList(),
        repairs.gone().stream()
            .map(it -> new Status.Gone(it.member(), now - it.sinceMs()))
            .toList());
  }

  private void findNodesToLookAfter() {
    note(
        "racks under maintenance, whose copies are not made again",
        topology.repairs().maintenance().stream()
            .filter(it -> state.clockMs() < it.untilMs())
            .map(Repairs.Maintenance::rack));
    note(
        "nodes that have gone with bodies on their disks, which are not erased; wipe each, and run 'winnow forget-node'",
        topology.repairs().gone().stream()
            .filter(Repairs.Gone::mayHoldBodies)
            .map(it -> it.member().name()));
    note(
        "ledger nodes that are not members; run 'winnow ledger add', or stop each and delete its folder",
        roster.up().stream()
            .map(Heartbeat::member)
            .filter(node -> node.role() == Role.LEDGER && !ledgers.contains(node.address()))
            .filter(node -> !topology.ledger().wanted().contains(node.address()))
            .map(Member::name));
    if (ledgers.size() % 2 == 0) {
      blockers.add(
          "the ledger has %d members, which survive no more than %d would; add or remove one"
              .formatted(ledgers.size(), ledgers.size() - 1));
    }
  }

  private void findSettingsThatDiffer() {
    note(
        "these nodes were started before the ledger's members changed; correct their setting 'ledgers' before they restart",
        roster.up().stream()
            .filter(node -> ledgers.contains(node.member().address()))
            .filter(node -> node.counter(Heartbeat.CONFIGURED_LEDGERS) != 0)
            .filter(
                node -> (node.counter(Heartbeat.CONFIGURED_LEDGERS) == 1) != (ledgers.size() == 1))
            .map(node -> node.member().name()));
    note(
        "these nodes' setting 'grace' is not the database's window; change it, or use 'winnow grace'",
        ConfiguredSettings.differing(
            roster, Heartbeat.CONFIGURED_GRACE_MS, state.clock().graceMs()));
    note(
        "these nodes' setting 'partitions' is not the database's number, which cannot change",
        ConfiguredSettings.differing(
            roster, Heartbeat.CONFIGURED_PARTITIONS, topology.partitions()));
  }

  private void describeStandby() {
    Standby standby = state.followed().orElseThrow().standby();
    blockers.add(state.lastImport().describeOpen());
    if (!standby.problem().isEmpty()) {
      blockers.add("the standby does not follow its backup: " + standby.problem());
    }
    if (!standby.place().isWhole()) {
      blockers.add(
          "the standby is in the middle of a large step, and cannot be promoted until that ends");
    }
  }

  private void findUnhealthy() {
    if (state.lastImport().open() && !isStandby) {
      blockers.add(
          "an import is under way, and no commit is taken; if it has failed, run it again");
    }
    if (state.rebuild().wanted() && !isStandby) {
      blockers.add("the index is being built from the stores, because " + state.rebuild().reason());
    } else if (!isStandby && olderCollectors().findAny().isEmpty()) {
      // Only a judge of this release can mend them, and an upgrade waits for health.
      note(
          "detaches may be judged slowly until these collectors have checked and completed their index",
          nodesWith(Heartbeat.COPIES_WITHOUT_SUPPORTS, 1));
    }
    WrongIndexWatch.objectionToResuming(state).ifPresent(blockers::add);
    List<Heartbeat> up = roster.up();
    note(
        "ledger members that are down, behind or not yet proven",
        ledgers.stream()
            .filter(
                address ->
                    up.stream()
                        .noneMatch(
                            node ->
                                node.member().address().equals(address)
                                    && roster.caughtUp(
                                        node.member().name(), Request.NODE, state.clockMs())))
            .map(this::nameOfLedgerMember));
    for (Role role : List.of(Role.STORE, Role.COLLECTOR)) {
      if (topology.copies(role, 0).isEmpty()) {
        blockers.add("waiting for more " + role.word() + "s to join before placing the partitions");
      }
      Set<String> down = new TreeSet<>();
      Set<String> behind = new TreeSet<>();
      Set<String> unchecked = new TreeSet<>();
      for (int partition = 0; partition < topology.partitions(); partition++) {
        for (Topology.Node copy : topology.copies(role, partition)) {
          String name = copy.member().name();
          boolean isIdle = isStandby && role == Role.COLLECTOR && roster.isUp(name);
          if (!isIdle && !roster.caughtUp(name, partition, state.clockMs())) {
            (roster.isUnchecked(name, partition) ? unchecked : roster.isUp(name) ? behind : down)
                .add(name);
          }
        }
      }
      note(role.word() + "s that are down", down.stream());
      note(role.word() + "s that are copying or catching up", behind.stream());
      note(role.word() + "s that are checking or repairing their bodies", unchecked.stream());
    }
  }

  private Stream<String> slowPredecessor() {
    return Stream.ofNullable(roster.last(peers.self().name()))
        .map(own -> (int) own.counter(Heartbeat.SLOW_PREDECESSOR))
        .filter(position -> position > 0 && position <= ledgers.size())
        .map(position -> nameOfLedgerMember(ledgers.get(position - 1)));
  }

  private String nameOfLedgerMember(String address) {
    return topology.nodes(Role.LEDGER).stream()
        .map(Topology.Node::member)
        .filter(member -> member.address().equals(address))
        .map(Member::name)
        .findAny()
        .orElse(address);
  }

  /** Returns how many there are. Each copy finds them for itself, so the highest count is taken. */
  private long findLostBodies() {
    List<Upkeep> worst =
        IntStream.range(0, topology.partitions())
            .mapToObj(
                partition ->
                    roster.serving(topology, Role.STORE, partition).stream()
                        .map(Heartbeat.Progress::upkeep)
                        .max(Comparator.comparingLong(Upkeep::lostBodies))
                        .orElse(Upkeep.NONE))
            .toList();
    long count = worst.stream().mapToLong(Upkeep::lostBodies).sum();
    note(
        "objects to write again, since their body is damaged in every copy",
        worst.stream()
            .flatMapToLong(copy -> LongStream.of(copy.lostIds()))
            .sorted()
            .mapToObj(String::valueOf)
            .toList(),
        count);
    return count;
  }

  private void findWhatHoldsBackReclaiming() {
    state.pauses().forEach(pause -> blockers.add("reclaiming is paused: " + pause.reason()));
    PruningFloor.describe(state).ifPresent(blockers::add);

    if (state.windowsRestarted() && !state.rebuild().wanted()) {
      blockers.add(
          "the index was built without its window, as after an import, which started every orphan's window again");
    }
    note("holds that keep the window open", state.holds().stream().map(LedgerRecord.Hold::name));
    note(
        "transactions that have held their locks for over 10 s",
        prepared.oldest().stream()
            .filter(it -> it.ageMs() > NOTEWORTHY_LAG_MS)
            .map(it -> "'" + Ascii.truncate(it.requestId(), MAX_QUOTED_CHARS, "...") + "'"));
    note("nodes whose disk is slow", nodesWith(Heartbeat.DISK_SYNC_MS, SLOW_SYNC_MS));
    findStoresAhead();
    note(
        "nodes whose disk is full",
        roster.up().stream().filter(Heartbeat::full).map(node -> node.member().name()));
    state.refusedLinks().describe().ifPresent(blockers::add);
    note(
        "collectors whose disk had no room to build the index",
        nodesWith(Heartbeat.BUILDS_WITHOUT_ROOM, 1));
    note(
        "nodes that need a higher memory-mib to audit or build the index",
        nodesWith(Heartbeat.MARKS_WITHOUT_MEMORY, 1));
    note(
        "stores whose disk has no room for a copy that they should hold",
        nodesWith(Heartbeat.COPIES_WITHOUT_ROOM, 1));
    findQuestions();
    note(
        "reclaiming waits until all collectors run one release, and these run an older one",
        olderCollectors());
    note(
        "sweeps that have been open for over 10 s",
        sweeps.stream()
            .filter(it -> it.ageMs() > NOTEWORTHY_LAG_MS)
            .map(it -> it.id() + " (" + it.objects() + " objects, " + it.ageMs() / 1_000 + " s)"));
    if (!isStandby) {
      findLateIndexWork();
    }
    if (!state.lastAudit().findings().isEmpty()) {
      blockers.add("the last audit found " + state.lastAudit().findings());
    }
  }

  private void findLateIndexWork() {
    note(
        "index partitions with no copy that serves",
        partitions(
            partition ->
                topology.copies(Role.COLLECTOR, partition).stream()
                    .noneMatch(copy -> roster.serves(copy.member().name(), partition))));
    LateWork late = new LateWork(state, roster, NOTEWORTHY_LAG_MS);
    blockers.addAll(late.causes());
    note(
        "index partitions with work that is over 10 s late",
        late.partitions().stream().map(partition -> "#" + partition));
  }

  private Stream<String> olderCollectors() {
    List<Heartbeat> collectors =
        roster.up().stream().filter(node -> node.member().role() == Role.COLLECTOR).toList();
    long newest =
        collectors.stream()
            .mapToLong(node -> node.counter(Heartbeat.NEWEST_CLUSTER_VERSION))
            .reduce(0, Math::max);
    return collectors.stream()
        .filter(node -> node.counter(Heartbeat.NEWEST_CLUSTER_VERSION) < newest)
        .map(node -> node.member().name());
  }

  private void findStoresAhead() {
    List<String> ahead = nodesWith(Heartbeat.COPIES_AHEAD, 1).sorted().toList();
    note(
        "stores that hold commits which the ledger lacks, and have stopped to keep them",
        ahead.stream());
    if (!ahead.isEmpty()) {
      note(
          "keep those stores' folders, and salvage them or restore a backup, since no other store can serve these partitions",
          partitions(
              partition ->
                  topology.copies(Role.STORE, partition).stream()
                      .noneMatch(
                          copy ->
                              roster.caughtUp(copy.member().name(), partition, state.clockMs()))));
    }
  }

  private void findWhatDelaysWindows(Optional<String> stopped) {
    stopped.ifPresent(why -> blockers.add("the window's clock stands still, because " + why));
    long delayMs = state.windowDelayMs();
    if (delayMs > NOTEWORTHY_LAG_MS) {
      blockers.add(
          "windows end "
              + delayMs / 1_000
              + " s late, because their clock stood still or ran slow");
    }
  }

  private Stream<String> nodesWith(String counter, long atLeast) {
    return roster.up().stream()
        .filter(node -> node.counter(counter) >= atLeast)
        .map(node -> node.member().name());
  }

  private Stream<String> partitions(IntPredicate test) {
    return IntStream.range(0, topology.partitions())
        .filter(test)
        .mapToObj(partition -> "#" + partition);
  }

  private void note(String what, Stream<String> which) {
    List<String> names = which.toList();
    note(what, names, names.size());
  }

  private void note(String what, List<String> some, long inAll) {
    List<String> named = some.subList(0, Math.min(some.size(), MAX_NAMED));
    long more = inAll - named.size();
    if (!named.isEmpty()) {
      blockers.add(
          what + ": " + String.join(", ", named) + (more > 0 ? " and " + more + " more" : ""));
    }
  }

  /**
   * A node's copies are those of the placement: what it reports may be nothing yet, or too much.
   */
  private List<Status.Node> describeNodes(Heartbeat.Counter ofTheLeader) {
    ListMultimap<String, Integer> placed = ArrayListMultimap.create();
    topology.nodes(Role.LEDGER).forEach(node -> placed.put(node.member().name(), Request.NODE));
    for (int partition = 0; partition < topology.partitions(); partition++) {
      for (Role role : isStandby ? List.of(Role.STORE) : List.of(Role.STORE, Role.COLLECTOR)) {
        for (Topology.Node node : topology.copies(role, partition)) {
          placed.put(node.member().name(), partition);
        }
      }
    }
    return topology.nodes().stream()
        .map(node -> describe(node, placed.get(node.member().name()), ofTheLeader))
        .toList();
  }

  private Status.Node describe(
      Topology.Node node, List<Integer> partitions, Heartbeat.Counter ofTheLeader) {
    String name = node.member().name();
    Heartbeat last = roster.last(name);
    List<Heartbeat.Counter> counters = new ArrayList<>(last == null ? List.of() : last.counters());
    if (name.equals(peers.self().name())) {
      counters.add(ofTheLeader);
    }
    long serving =
        partitions.stream()
            .filter(partition -> roster.caughtUp(name, partition, state.clockMs()))
            .count();
    return new Status.Node(
        node.member(),
        roster.isUp(name),
        node.draining(),
        partitions.size(),
        (int) serving,
        last == null ? 0 : last.freeBytes(),
        counters,
        partitions.stream()
            .filter(partition -> sweeps(node, partition))
            .mapToInt(partition -> partition)
            .toArray());
  }

  private boolean sweeps(Topology.Node node, int partition) {
    return node.member().role() == Role.COLLECTOR
        && topology.copies(Role.COLLECTOR, partition).stream()
            .filter(Topology.Node::up)
            .limit(1)
            .anyMatch(node::equals);
  }

  private List<Status.Sweep> allSweeps() {
    List<Status.Sweep> all = new ArrayList<>(asked);
    all.addAll(sweeps);
    return all;
  }

  private void findQuestions() {
    state.questions().standing().limit(MAX_NAMED).map(this::describe).forEach(blockers::add);
    int more = state.questions().standingCount() - MAX_NAMED;
    if (more > 0) {
      blockers.add(more + " more sweeps wait for approval");
    }
  }

  private String describe(LimitCalls.Question question) {
    SweepLimit limit = state.questions().limit();
    long reachable = question.reachable();
    return "sweep "
        + question.commit()
        + " of "
        + question.objects()
        + (limit.isPassedBy(question.objects(), reachable)
            ? " objects is"
            : " objects may be part of a detach that is")
        + " past the limit of "
        + (reachable == 0 && limit.kind() == SweepLimit.Kind.SHARE
            ? limit + ", or may be, since its share is not known,"
            : limit.mostAmong(reachable))
        + " and waits for approval";
  }
}
