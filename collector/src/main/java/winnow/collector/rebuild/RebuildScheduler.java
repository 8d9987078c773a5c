package winnow.collector.rebuild;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.collector.rebuild.BuildOwnership.State;
import winnow.collector.rebuild.GraphSender.Receiver;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.codec.Since;
import winnow.model.log.Notice;
import winnow.model.message.BuildCalls.Attempt;
import winnow.model.message.BuildCalls.Owner;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;

/**
 * Decides when this collector starts a build, or goes on with another's.
 *
 * <p>The first collector that is up starts one, and reports its progress to a deputy, which takes
 * over if the reports stop, unless the owner is only busy. If no collector speaks for a build, the
 * first takes it up from its start. Silence thus never changes the marker: only an {@link
 * BuildOwnership owner} that has found the work lost asks for another.
 */
final class RebuildScheduler {
  /** With the wait for answers, this must end well inside the copies' lease. */
  private static final long SILENCE_MS = 5_000;

  /** For an owner that the ledger still hears. It must end well inside the checkpoints' lease. */
  private static final long BUSY_MS = 35_000;

  private static final long ASK_MS = 2_000;
  private static final int CANVASSES_UNTIL_ABANDONED = 10;

  /** One wrong index may be a machine's fault. Two suggest that the window's old versions are. */
  private static final int WRONG_UNTIL_WITHOUT_WINDOW = 2;

  /** Keeps the deputy up to date. */
  @RequestId(value = 0xa2bdaa0721612e80L, cost = Cost.PROMPT)
  record Report(Progress progress) implements Request<Heard> {}

  /** The sender must stop if the deputy has taken over. */
  record Heard(boolean takenOver) {}

  @RequestId(value = 0x5bde1a949021edcbL, cost = Cost.PROMPT)
  record AskRole(long marker) implements Request<Part> {}

  /** {@code version} is that of the report with which it stands by. */
  record Part(boolean coordinates, boolean standsBy, @Since(5) long version) {}

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final Member self;
  private final Set<Long> wrongMarkers = new HashSet<>();
  private @Nullable Progress reported;
  private long reportedAtMs;

  /** How many canvasses in a row have found nobody who speaks for the build. */
  private int unanswered;

  /** This collector's last turn, which may have ended. */
  private @Nullable BuildOwnership own;

  RebuildScheduler(Loop loop, Network network, Cluster cluster, Member self) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.self = self;
    network.serve(Report.class, this::hear);
    network.serve(AskRole.class, this::role);
  }

  /** In a fiber, about once a second: the build that this collector must now make or finish. */
  Optional<BuildOwnership> take() {
    int unansweredBefore = unanswered;
    unanswered = 0;
    boolean first = cluster.topology().isFirstUp(self);
    if (!first && reported == null && own == null) {
      return Optional.empty();
    }
    Attempt attempt = BuildOwnership.wanted(cluster).orElse(null);
    long marker = attempt == null ? 0 : attempt.marker();
    own = ownOf(marker).orElse(null);
    reported = reportOf(marker).orElse(null);
    if (marker == 0) {
      wrongMarkers.clear();
    }
    if (attempt == null) {
      return Optional.empty();
    }
    if (reported != null) {
      return takeOverIfSilent(attempt);
    }
    if (own != null && own.state() == State.WRONG) {
      wrongMarkers.add(marker);
    }
    if (own != null && EnumSet.of(State.LOST, State.WRONG, State.CRAMPED).contains(own.state())) {
      return start(marker);
    }
    if (!first) {
      return Optional.empty();
    }
    return marker == 0 ? start(0) : takeUpIfAbandoned(attempt, unansweredBefore);
  }

  /** The other collectors that are up, from the one after this, so that a build moves round. */
  private List<String> others() {
    List<Topology.Node> nodes = new ArrayList<>(cluster.topology().nodes(Role.COLLECTOR));
    Collections.rotate(nodes, -(int) nodes.stream().takeWhile(node -> !isSelf(node)).count());
    return nodes.stream()
        .filter(node -> node.up() && !isSelf(node))
        .map(node -> node.member().address())
        .toList();
  }

  private boolean isSelf(Topology.Node node) {
    return node.member().name().equals(self.name());
  }

  private Optional<BuildOwnership> start(long replaces) {
    boolean withoutWindow =
        wrongMarkers.size() >= WRONG_UNTIL_WITHOUT_WINDOW
            || (own != null && own.state() == State.CRAMPED);
    var notice = new Notice.Rebuild(withoutWindow, replaces);
    return Optional.of(claimFromItsStart(new Attempt(cluster.submit(notice), Owner.NONE)));
  }

  /** Of several deputies, the one with the newest report goes on. */
  private Optional<BuildOwnership> takeOverIfSilent(Attempt attempt) {
    if (!isSilent()) {
      return Optional.empty();
    }
    if (ownerGoesOn(attempt)) {
      reportedAtMs = loop.millis();
      return Optional.empty();
    }
    List<Part> roles = roles(attempt.marker());
    return reportOf(attempt.marker())
        .filter(_ -> isSilent() && roles.stream().noneMatch(Part::coordinates))
        .filter(last -> roles.stream().allMatch(other -> other.version() <= last.version()))
        .map(last -> claim(attempt, last));
  }

  private boolean isSilent() {
    return loop.millis() - reportedAtMs >= SILENCE_MS;
  }

  /** Waits for its answer while the ledger takes it to be up, and keeps the copies' sessions. */
  private boolean ownerGoesOn(Attempt attempt) {
    Optional<String> owner = ownerIfUp(attempt);
    if (owner.isEmpty()) {
      return false;
    }
    Promise<Part> answer = network.call(owner.get(), new AskRole(attempt.marker()), BUSY_MS);
    while (!answer.doneWithin(ASK_MS) && ownerIfUp(attempt).isPresent()) {
      reportOf(attempt.marker()).ifPresent(last -> Receiver.keep(network, last.receivers()));
    }
    return answer.succeeded() && answer.await().coordinates();
  }

  private Optional<String> ownerIfUp(Attempt attempt) {
    return cluster.topology().nodes(Role.COLLECTOR).stream()
        .filter(node -> node.up() && BuildOwnership.isOf(attempt.owner(), node.member()))
        .map(node -> node.member().address())
        .findFirst();
  }

  private Optional<BuildOwnership> takeUpIfAbandoned(Attempt attempt, int unansweredBefore) {
    if (!ownerGoesOn(attempt)
        && roles(attempt.marker()).stream()
            .noneMatch(part -> part.coordinates() || part.standsBy())) {
      unanswered = unansweredBefore + 1;
    }
    if (unanswered < CANVASSES_UNTIL_ABANDONED) {
      return Optional.empty();
    }
    unanswered = 0;
    return Optional.of(claimFromItsStart(attempt));
  }

  /** This collector stands by meanwhile, so a claim that fails is made again. */
  private BuildOwnership claimFromItsStart(Attempt attempt) {
    Progress start = Progress.start(attempt.marker(), cluster.topology().partitions());
    hear(new Report(start));
    return claim(attempt, start);
  }

  private BuildOwnership claim(Attempt attempt, Progress last) {
    Progress from = last.takenOver(attempt.owner().takeovers());
    BuildOwnership claimed = new BuildOwnership(loop, network, cluster, self, this::others, from);
    own = claimed;
    reported = null;
    return claimed;
  }

  private List<Part> roles(long marker) {
    return List.copyOf(network.canvass(others(), new AskRole(marker), ASK_MS).values());
  }

  private Part role(AskRole ask) {
    Optional<Progress> last = reportOf(ask.marker());
    return new Part(
        ownOf(ask.marker()).filter(BuildOwnership::isAsserted).isPresent(),
        last.isPresent(),
        last.map(Progress::version).orElse(0L));
  }

  private Heard hear(Report report) {
    Progress progress = report.progress();
    // A coordinator that was only busy may hear from its successor, who must go on.
    if (ownOf(progress.marker())
        .filter(turn -> turn.from().takeovers() >= progress.takeovers())
        .isPresent()) {
      return new Heard(true);
    }
    if (reported == null || Progress.BY_AGE.compare(progress, reported) > 0) {
      reported = progress;
      reportedAtMs = loop.millis();
    }
    return new Heard(false);
  }

  private Optional<BuildOwnership> ownOf(long marker) {
    return Optional.ofNullable(own).filter(turn -> turn.from().marker() == marker);
  }

  private Optional<Progress> reportOf(long marker) {
    return Optional.ofNullable(reported).filter(last -> last.marker() == marker);
  }
}
