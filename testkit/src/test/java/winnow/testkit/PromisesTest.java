package winnow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.client.WinnowException;
import winnow.server.local.LocalCluster;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Album;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Site;
import winnow.v1.Failure;
import winnow.v1.StatusReply;

/**
 * The five promises, on real processes. The stories share one cluster and one exact model of it.
 */
class PromisesTest {
  private static final Duration WINDOW = Duration.ofSeconds(3);

  private static TestCluster cluster;
  private static Session session;
  private static Site site;
  private static Library library;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = TestCluster.throwaway(folder, new LocalCluster.Options().port(0).grace(WINDOW));
    session = Session.of(cluster.client(), new Bodies(1, Bodies.Sizes.EDITORIAL));
    site = new Site(session);
    library = Library.load(session, site, 3_000);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static Album album(Known holder) {
    return Album.create(session, site, holder, 20);
  }

  private static long detach(Known holder, Album album) {
    album.abandon();
    return session.windowEnd(session.edit().write(holder).commit());
  }

  private static void awaitGone(Album album, long windowEnd) {
    session.expectDead(new long[] {album.id()});
    Session.expectWindowOver(album.id(), windowEnd);
    album.check();
  }

  private static void killAll(String role) {
    cluster.nodes(role).forEach(node -> cluster.local().kill(node.name()));
  }

  private static StatusReply status() {
    return cluster.client().status();
  }

  @Test
  void theWindowStartsAgainWhenAnOrphanIsLinkedAndDetachedAgain() {
    Known holder = site.holder();
    Album album = album(holder);
    long firstEnd = detach(holder, album);
    Time.sleep(WINDOW.dividedBy(3));
    Optional<Edit.Receipt> undo =
        Session.relink(session.edit().write(holder, album.id()), album.id(), firstEnd);

    // A machine that stalls for the rest of the window may rightly refuse the undo.
    awaitGone(album, undo.isPresent() ? detach(holder, album) : firstEnd);
  }

  @Test
  void aSharedObjectOutlivesOneOfItsHolders() {
    List<Known> holders = site.holders(2);
    Album shared = album(holders.get(0));
    Album own = album(holders.get(0));
    session.edit().write(holders.get(1), shared.ids()[5]).commit();

    awaitGone(own, detach(holders.get(0), own));
    shared.check();
  }

  @Test
  void aLinkToAReclaimedObjectIsRefusedAlsoAfterEveryNodeIsKilled() {
    Known holder = site.holder();
    Album album = album(holder);
    awaitGone(album, detach(holder, album));
    expectRefusal(holder, album.id());

    cluster.nodes().forEach(node -> cluster.local().kill(node.name()));
    cluster.local().up();

    expectRefusal(holder, album.id());
    assertThat(session.client().allocate(1)).isGreaterThan(album.ids()[20]);
    site.audit(site.check());
  }

  private static void expectRefusal(Known holder, long id) {
    assertThatThrownBy(() -> session.edit().write(holder, id).commit())
        .isInstanceOfSatisfying(
            WinnowException.class,
            refusal -> {
              assertThat(refusal.error()).isEqualTo(Failure.Error.DANGLING_REFERENCE);
              assertThat(refusal.ids()).containsExactly(id);
            });
    session.expectLive(List.of(holder));
  }

  /** The check reads every version back, counts each delete once, and audits the index. */
  @ParameterizedTest
  @ValueSource(strings = {"ledger", "store", "collector", "gateway"})
  void killingEveryNodeOfARoleUnderLoadLosesAndRepeatsNothing(String role) {
    try (var editors =
        new Editors(session, library, 4, Pace.everyday(100), new SplittableRandom(role.length()))) {
      long reclaimed = status().getObjectsReclaimed();
      Time.await(
          Time.PROMISE,
          () -> "nothing is reclaimed",
          () -> status().getObjectsReclaimed() > reclaimed);
      killAll(role);
      cluster.local().up();
      editors.meter().read();
      Time.await(
          Time.PROMISE, () -> "no editor commits", () -> editors.meter().read().writes() > 0);
    }
    site.audit(site.check());
  }

  @Test
  void withoutCollectorsTheLagIsReportedAndOrphansWait() {
    killAll("collector");
    Known holder = site.holder();
    Album album = album(holder);
    long windowEnd = detach(holder, album);

    Time.await(
        Time.PROMISE,
        () -> "no lag is reported",
        () ->
            status().getReclaimLagMs() > 1_000
                && status().getAnalysisLagMs() > WINDOW.toMillis() + 1_000
                && !status().getHealthy());
    assertThat(session.read(album.ids())).noneMatch(Session::isReclaimed);

    cluster.local().up();
    awaitGone(album, windowEnd);
  }
}
