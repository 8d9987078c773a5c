package winnow.testkit.demo;

import java.time.Duration;
import java.util.SplittableRandom;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.Violation;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Album;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Census;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Site;
import winnow.testkit.measure.Footprint;
import winnow.testkit.measure.Report;

/** The main job, told step by step on a running cluster. Every step is checked. */
public final class Demo {
  public static final Duration WINDOW = Duration.ofSeconds(10);

  private static final int EDITORS = 8;
  private static final int RATE = 50;
  private static final int PHOTOS = 300;

  private final TestCluster cluster;
  private final Report out;
  private final Session documents;
  private final Session photos;
  private final Site site;
  private long peakDisk;

  public Demo(TestCluster cluster, Report out, long seed) {
    this.cluster = cluster;
    this.out = out;
    documents = Session.of(cluster.client(), new Bodies(seed, Bodies.Sizes.EDITORIAL));
    photos = Session.of(cluster.client(), new Bodies(seed, Bodies.Sizes.PHOTO));
    site = new Site(photos);
  }

  /** Throws a {@link Violation} unless everything happens as it should. */
  public void run() {
    Library library = Library.load(documents, site, 5_000);
    Known shelf = site.holder();
    Album campaign = Album.create(photos, site, shelf, PHOTOS);
    Album recipes = Album.create(photos, site, shelf, PHOTOS / 10);
    out.progress(
        "A site has %d objects in documents, and two folders of photos: campaign (%s) and recipes (%s)."
            .formatted(library.census().live(), size(campaign), size(recipes)));
    var random = new SplittableRandom(documents.bodies().seed());
    long doomed = campaign.census().liveBytes();
    try (var editors = new Editors(documents, library, EDITORS, Pace.everyday(RATE), random)) {
      out.progress("%d editors now create, edit, move and detach documents.".formatted(EDITORS));
      editors.runFor(Duration.ofSeconds(3));
      detachAndUndo(shelf, campaign, recipes, editors);
      out.progress(
          "The editors stop, after %d commits."
              .formatted(editors.meter().read().latency().getTotalCount()));
    }
    awaitSpace(doomed);
    Census census = site.check();
    out.progress(
        "All %d live objects read back intact, and all %d orphans are gone."
            .formatted(census.live(), census.dead()));
    site.audit(census);
    out.progress(
        "The full audit is clean: no missed orphan, dangling reference or index mismatch.");
  }

  private void detachAndUndo(Known shelf, Album campaign, Album recipes, Editors editors) {
    measureDisk();
    long windowEnd = photos.windowEnd(photos.edit().write(shelf).commit());
    campaign.abandon();
    out.progress(
        "One commit detaches both folders. The grace window is %d s."
            .formatted(photos.window().toSeconds()));
    editors.runFor(photos.window().dividedBy(4));
    photos.edit().write(shelf, recipes.id()).commit();
    out.progress("Undo, inside the window: recipes is linked again.");

    Time.sleepUntil(windowEnd - Duration.ofSeconds(1).toNanos());
    measureDisk();
    photos.expectDead(new long[] {campaign.id()});
    Session.expectWindowOver(campaign.id(), windowEnd);
    campaign.check();
    out.progress(
        "campaign is reclaimed, %d ms after the window's end."
            .formatted(Time.since(windowEnd).toMillis()));
    recipes.check();
    out.progress("recipes is whole.");

    Edit late = photos.edit().write(shelf, recipes.id(), campaign.id());
    if (Session.relink(late, campaign.id(), windowEnd).isPresent()) {
      throw new Violation("a link to the reclaimed folder was accepted");
    }
    out.progress("A late link to campaign is refused, as a dangling reference.");
  }

  /** The editors have stopped, so that what they add cannot hide the fall. */
  private void awaitSpace(long doomed) {
    double enough = 0.8 * cluster.nodes("store").size() * doomed;
    Time.await(
        Time.PROMISE,
        () -> "the stores have not given campaign's space back",
        () -> measureDisk() + enough <= peakDisk);
    out.progress(
        "Disk use on the three stores falls from %d MB to %d MB."
            .formatted(peakDisk / 1_000_000, measureDisk() / 1_000_000));
  }

  private long measureDisk() {
    long bytes = Footprint.disk(cluster).getOrDefault("store", 0L);
    peakDisk = Math.max(peakDisk, bytes);
    return bytes;
  }

  private static String size(Album album) {
    return "%d objects, %d MB"
        .formatted(album.census().live(), album.census().liveBytes() / 1_000_000);
  }
}
