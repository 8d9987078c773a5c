package winnow.collector.rebuild;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Notice;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Outcome;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.Cluster;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/**
 * Decides when this collector starts a build, or goes on with another's.
 *
 * <p>The first collector that is up starts one, and reports its progress to a deputy, which takes
 * over if the reports stop. A new marker cancels the build before it, and a coordinator that is
 * only busy can look down for some seconds. So a build is replaced only after its own coordinator
 * has given it up, or when no collector has spoken for it for a while.
 */
final class RebuildScheduler {
  /** With the wait for answers, this must end well inside the copies' lease. */
  private static final long SILENCE_MS = 5_000;

  /** Written copies need no lease, and the audit can keep a small machine from answering. */
  private static final long SILENCE_ONCE_WRITTEN_MS = 30_000;

  private static final long ASK_MS = 2_000;
  private static final long ABANDONED_MS = 20_000;

  /** Keeps the deputy up to date. */
  @RequestId(0xa2bdaa0721612e80L)
  record Report(Progress progress) implements Request<Heard> {}

  /** The sender must stop if the deputy has taken over. */
  record Heard(boolean takenOver) {}

  @RequestId(0x5bde1a949021edcbL)
  record AskRole(long marker) implements Request<Part> {}

  record Part(boolean coordinates, boolean standsBy) {}

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final Member self;
  private @Nullable Progress reported;
  private long reportedAtMs;
  private long spokenForAtMs;

  /** The build that this collector has coordinated last, unless its deputy has it now. */
  private long ownMarker;

  private int ownTakeovers;
  private boolean coordinating;
  private boolean withoutWindow;

  RebuildScheduler(Loop loop, Network network, Cluster cluster, Member self) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.self = self;
    spokenForAtMs = loop.millis();
    network.serve(Report.class, this::hear);
    network.serve(AskRole.class, this::role);
  }

  /** In a fiber, about once a second: the build that this collector must now make or finish. */
  Optional<Progress> take() {
    boolean first = cluster.topology().isFirstUp(self);
    spokenForAtMs = first ? spokenForAtMs : loop.millis();
    if (!first && reported == null && ownMarker == 0) {
      return Optional.empty();
    }
    var newest = cluster.askLedger(new LedgerCalls.GetNewest());
    long marker = newest.rebuilding() ? newest.rebuildMarker() : 0;
    ownMarker = ownMarker == marker ? ownMarker : 0;
    reported = reported != null && reported.marker() == marker ? reported : null;
    if (!newest.rebuilding()) {
      return Optional.empty();
    }
    if (reported != null) {
      return takeOverIfSilent(marker);
    }
    boolean mayStart = ownMarker != 0 || (first && (marker == 0 || isAbandoned(marker)));
    return mayStart ? start() : Optional.empty();
  }

  /** The build that {@link #take} gave has ended here. */
  void end(boolean takenOver, boolean nextWithoutWindow) {
    withoutWindow = nextWithoutWindow;
    coordinating = false;
    ownMarker = takenOver ? 0 : ownMarker;
  }

  /** The other collectors that are up. */
  List<String> others() {
    return cluster.topology().nodes(Role.COLLECTOR).stream()
        .filter(Topology.Node::up)
        .filter(node -> !node.member().name().equals(self.name()))
        .map(node -> node.member().address())
        .toList();
  }

  private Optional<Progress> start() {
    return cluster.askLedger(new LedgerCalls.Submit(new Notice.Rebuild(withoutWindow)))
            instanceof Outcome.Accepted marker
        ? coordinate(Progress.start(marker.tid(), cluster.topology().partitions()))
        : Optional.empty();
  }

  private Optional<Progress> takeOverIfSilent(long marker) {
    if (!isSilent() || roles(marker).stream().anyMatch(Part::coordinates) || !isSilent()) {
      return Optional.empty();
    }
    return Optional.ofNullable(reported).map(Progress::takenOver).flatMap(this::coordinate);
  }

  private boolean isSilent() {
    boolean written = reported != null && reported.hinted();
    return loop.millis() - reportedAtMs >= (written ? SILENCE_ONCE_WRITTEN_MS : SILENCE_MS);
  }

  private boolean isAbandoned(long marker) {
    if (roles(marker).stream().anyMatch(part -> part.coordinates() || part.standsBy())) {
      spokenForAtMs = loop.millis();
    }
    return loop.millis() - spokenForAtMs >= ABANDONED_MS;
  }

  private Optional<Progress> coordinate(Progress progress) {
    reported = null;
    ownMarker = progress.marker();
    ownTakeovers = progress.takeovers();
    coordinating = true;
    return Optional.of(progress);
  }

  private List<Part> roles(long marker) {
    return List.copyOf(network.canvass(others(), new AskRole(marker), ASK_MS).values());
  }

  private Part role(AskRole ask) {
    return new Part(
        coordinating && ownMarker == ask.marker(),
        reported != null && reported.marker() == ask.marker());
  }

  private Heard hear(Report report) {
    Progress progress = report.progress();
    // A coordinator that was only busy may hear from its successor, who must go on.
    if (progress.marker() == ownMarker && progress.takeovers() <= ownTakeovers) {
      return new Heard(true);
    }
    if (reported == null
        || progress.marker() > reported.marker()
        || (progress.marker() == reported.marker() && progress.version() > reported.version())) {
      reported = progress;
      reportedAtMs = loop.millis();
    }
    return new Heard(false);
  }
}
