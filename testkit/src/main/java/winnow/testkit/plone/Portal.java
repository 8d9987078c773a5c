package winnow.testkit.plone;

import static winnow.testkit.graph.Bodies.Sizes.BUCKET;
import static winnow.testkit.graph.Bodies.Sizes.PICKLE;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import winnow.testkit.graph.Census;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Part;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Site;

/**
 * A content site and its one editor. The shares and sizes of its transactions are rounded from
 * those of a scripted Plone 6.2 site with 3,000 items. For one thread.
 */
public final class Portal implements Part {
  private static final int FOLDERS = 150;
  private static final int BUCKETS_A_TRANSACTION = 5;
  private static final int MOST_BUCKETS = 50_000;
  private static final int ENTRIES_AN_ITEM = 17;
  private static final int ITEMS_A_FOLDER = 20;

  /** An object that outlives the item is made after this many of the item's, on average. */
  private static final int MEAN_RUN = 6;

  /** A deletion of many items takes this many writes for each. */
  private static final int WRITES_AN_ITEM = 70;

  private static final int MOST_ITEMS_A_COMMIT = 623;
  private static final int ID_BLOCK = 10_000;

  private final Session session;
  private final RandomGenerator random;
  private final List<Known> folders;
  private final Catalog catalog;
  private final List<Item> items = new ArrayList<>();
  private final List<Known> lasting = new ArrayList<>();
  private final List<Known> dead = new ArrayList<>();
  private final List<Known> unused = new ArrayList<>();

  private Portal(Session session, Site site, long transactions, RandomGenerator random) {
    this.session = session;
    this.random = random;
    folders = site.holders(FOLDERS);
    int buckets = Math.clamp(transactions * BUCKETS_A_TRANSACTION, 1, MOST_BUCKETS);
    catalog = new Catalog(session, site.holder(), buckets, random);
  }

  /** Commits an empty portal with a catalog for so many transactions, and adds it to the site. */
  public static Portal create(
      Session session, Site site, long transactions, RandomGenerator random) {
    return site.add(new Portal(session, site, transactions, random));
  }

  /** Commits one everyday transaction. */
  public Edit.Receipt work() {
    var change = new Change();
    int lot = items.isEmpty() ? 0 : random.nextInt(1_000);
    int writes;
    if (lot < 230) { // A page or a news item is added.
      add(change, 19);
      writes = around(600, 0.4);
    } else if (lot < 330) { // An image, a file or a folder is added.
      add(change, 4);
      writes = around(225, 0.1);
    } else if (lot < 500) { // An item is edited, and its history grows.
      extend(change, 20);
      writes = around(260, 0.2);
    } else if (lot < 530) { // An item is moved or renamed, and so indexed again.
      extend(change, 10);
      writes = around(530, 0.5);
    } else if (lot < 560) { // An item is deleted.
      delete(change, 1);
      writes = around(520, 0.5);
    } else if (lot < 562) { // A folder is deleted.
      delete(change, ITEMS_A_FOLDER);
      writes = around(4_000, 0.6);
    } else if (lot < 716) { // An item's state or its relations change.
      extend(change, 0);
      writes = around(22, 0.7);
    } else { // An item is locked, or its images are scaled.
      extend(change, 3);
      writes = 5;
    }
    catalog.fill(change, writes);
    return change.commit(session);
  }

  /** Deletes a quarter of the items in one commit, which leaves thousands of fragments. */
  public Edit.Receipt deleteSection() {
    var change = new Change();
    int count = Math.min(MOST_ITEMS_A_COMMIT, Math.ceilDiv(items.size(), 4));
    delete(change, count);
    // Plone creates objects even then, in its indexes and its log of changes.
    for (int i = 0; i < count * ENTRIES_AN_ITEM; i++) {
      lasting.add(catalog.add(change, fresh()).object());
    }
    catalog.fill(change, Math.max(1, count * WRITES_AN_ITEM));
    // It reaches the many small buckets that everyday work leaves alone: 17 MB in 44,000 writes.
    change.resize(PICKLE);
    return change.commit(session);
  }

  @Override
  public Census census() {
    return Census.ofLive(live()).plus(Census.ofDead(dead));
  }

  @Override
  public void check() {
    session.expectLive(live());
    session.expectDead(Known.ids(dead));
  }

  private void add(Change change, int parts) {
    Known folder = folders.get(random.nextInt(folders.size()));
    var item = new Item(folder, fresh(), new ArrayList<>(), new ArrayList<>());
    change.write(folder, BUCKET).add(item.head().id());
    addParts(change, item, parts);
    for (int i = 0; i < Math.min(ENTRIES_AN_ITEM, parts); i++) {
      item.entries().add(catalog.add(change, freshInRun(change)));
    }
    items.add(item);
  }

  private void extend(Change change, int parts) {
    addParts(change, items.get(random.nextInt(items.size())), parts);
  }

  private void addParts(Change change, Item item, int count) {
    var refs = change.write(item.head(), PICKLE);
    for (int i = 0; i < count; i++) {
      Known part = freshInRun(change);
      change.write(part, PICKLE);
      refs.add(part.id());
      item.parts().add(part);
    }
  }

  private void delete(Change change, int count) {
    for (int i = 0; i < count && !items.isEmpty(); i++) {
      Item item = items.remove(random.nextInt(items.size()));
      change.write(item.folder(), BUCKET).rem(item.head().id());
      item.entries().forEach(entry -> catalog.remove(change, entry));
      dead.addAll(item.objects());
    }
  }

  /** The next id for an item, now and then after one for an object that will outlive it. */
  private Known freshInRun(Change change) {
    if (random.nextInt(MEAN_RUN) == 0) {
      lasting.add(catalog.add(change, fresh()).object());
    }
    return fresh();
  }

  private Known fresh() {
    if (unused.isEmpty()) {
      unused.addAll(session.fresh(ID_BLOCK).reversed());
    }
    return unused.removeLast();
  }

  /** A log-normal draw. */
  private int around(int median, double sigma) {
    return (int) (median * Math.exp(sigma * random.nextGaussian()));
  }

  private List<Known> live() {
    List<Known> live = catalog.objects();
    live.addAll(lasting);
    items.forEach(item -> live.addAll(item.objects()));
    return live;
  }
}
