package winnow.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.server.local.LocalCluster;
import winnow.testkit.TestCluster;
import winnow.testkit.Violation;
import winnow.testkit.graph.Album;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Shape;
import winnow.testkit.graph.Site;
import winnow.testkit.graph.layout.Layout;
import winnow.testkit.measure.Report;

/** Scenarios at toy size, and proof that their check can fail. */
class ScenarioTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Settings TOY =
      new Settings(
          3,
          2_000,
          new Settings.Graph(6_000, Layout.AGED, 1, Shape.SUBTREE, Bodies.Sizes.SMALL, false),
          Bodies.Sizes.EDITORIAL,
          100,
          4,
          Duration.ZERO,
          SECOND,
          SECOND,
          new Settings.Trouble(List.of(), SECOND, Optional.empty(), 0, true),
          true);

  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = TestCluster.throwaway(folder, new LocalCluster.Options().port(0).grace(SECOND));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "editorial",
        "fleet",
        "hold",
        "hub",
        "folder",
        "rescue",
        "dead-hub",
        "whole-graph",
        "tangle",
        "tangled-burst",
        "linked-burst"
      })
  void aScenarioEndsWithItsCheck(String name) {
    var report = new Report(new PrintWriter(new StringWriter()));
    Scenario.named(name).run(cluster, TOY, report);
    assertThat(report.lines().getLast()).startsWith("check: passed");
  }

  @Test
  void theCheckNoticesALiveObjectThatHasGone() {
    var session = Session.of(cluster.client(), new Bodies(1, Bodies.Sizes.SMALL));
    var site = new Site(session);
    Known holder = site.holder();
    Album album = Album.create(session, site, holder, 3);

    session.edit().write(holder).commit();
    session.expectDead(album.ids());

    assertThatThrownBy(site::check)
        .isInstanceOf(Violation.class)
        .hasMessageContaining("live object " + album.id());
  }

  @Test
  void theCheckNoticesAWriteThatItDoesNotKnow() {
    var site = new Site(Session.of(cluster.client(), new Bodies(1, Bodies.Sizes.SMALL)));
    long holder = site.holder().id();

    cluster.client().update(transaction -> transaction.link(holder, site.id()));

    assertThatThrownBy(site::check)
        .isInstanceOf(Violation.class)
        .hasMessageContaining("object " + holder);
  }
}
