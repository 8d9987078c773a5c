package winnow.collector.index;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.collector.index.block.BlockWriter;
import winnow.collector.index.sort.EdgeSorter;
import winnow.collector.index.sort.Spool;
import winnow.collector.index.trash.Mark;
import winnow.model.Rank;
import winnow.model.codec.Codec;
import winnow.replica.ReplicaKind;
import winnow.replica.Rows;
import winnow.runtime.DataFile;

/**
 * Builds an index partition from the stores' graph as of a build's base. References come in any
 * order, and wait in a scratch file until all are there. Each row is then written once, in the
 * order of ids. The partition's own objects come from one source, and so ascend already.
 *
 * <p>Every object counts as used at the base, and a {@link WindowReplay} brings its later uses. A
 * sole referrer is its support. Otherwise it has none, until a flood from the root finds one.
 */
public final class IndexBuilder implements ReplicaKind.Builder {
  public static final Codec<Part> PARTS = Codec.of(Part.class);

  private static final long[] NO_IDS = {};

  /** In place of the size of an object that waits in {@link #spooledWide}. */
  private static final int WIDE = -1;

  private static final int REFERENTS_AN_OBJECT = 16;

  /** One of the partition's objects, with its referents in ascending order. */
  public record Own(long id, int size, long[] referents) {}

  /**
   * Some of the partition's objects, ascending, and some references into it; or its shares of some
   * of the window's commits.
   */
  public record Part(
      List<Own> objects, long[] targets, long[] referrers, List<WindowReplay.Step> commits) {
    public Part(List<Own> objects, long[] targets, long[] referrers) {
      this(objects, targets, referrers, List.of());
    }

    public static Part ofWindow(List<WindowReplay.Step> commits) {
      return new Part(List.of(), NO_IDS, NO_IDS, commits);
    }

    /** A sum of hashes, so that equal graphs give equal totals however they are sliced. */
    public long sum() {
      long sum = 0;
      for (Own object : objects) {
        sum += hash(object);
      }
      for (int i = 0; i < targets.length; i++) {
        sum += edgeHash(targets[i], referrers[i]);
      }
      for (WindowReplay.Step commit : commits) {
        sum += hash(hash(0, ~commit.tid()), Arrays.hashCode(commit.share()));
      }
      return sum;
    }
  }

  private final Rows stored;
  private final long base;
  private final CollectorTuning limits;
  private final IndexHeader census;
  private final BlockWriter rows;
  private final LinkEditor referents;
  private final LinkEditor referrers;
  private final EdgeSorter edges;
  private final Spool spooledObjects;

  /** Objects with many referents, each read only when its row is written. */
  private final Spool spooledWide;

  private final Spool spooledCommits;
  private final ArrayDeque<Own> objects = new ArrayDeque<>();
  private final LongArrayList gathered = new LongArrayList();

  /** A row with many referrers is written in several goes. */
  private Row last = Row.empty(-1);

  private long sum;

  public IndexBuilder(
      Rows stored, DataFile scratch, long marker, long base, CollectorTuning limits) {
    this.stored = stored;
    this.base = base;
    this.limits = limits;
    census = new IndexHeader(stored);
    Marks.noteBuild(stored, marker, base);
    rows = new BlockWriter(stored, limits.storage().blockRows());
    referents = new LinkEditor(stored, LinkChunks.REFERENTS, limits);
    referrers = new LinkEditor(stored, LinkChunks.REFERRERS, limits);
    edges = new EdgeSorter(scratch, limits.storage().runEdges(), limits.storage().frameEdges());
    spooledObjects = new Spool(scratch);
    spooledWide = new Spool(scratch);
    spooledCommits = new Spool(scratch);
  }

  @Override
  public void add(byte[] bytes, long takenThrough) {
    Part part = PARTS.decode(bytes);
    for (int i = 0; i < part.targets().length; i++) {
      if (part.referrers()[i] > takenThrough) {
        edges.add(part.targets()[i], part.referrers()[i]);
      }
    }
    var commits = part.commits().stream().filter(commit -> commit.tid() > takenThrough).toList();
    if (!commits.isEmpty()) {
      spooledCommits.add(PARTS.encode(Part.ofWindow(commits)));
    }
    List<Own> fresh = part.objects().stream().filter(own -> own.id() > takenThrough).toList();
    int each = limits.storage().frameEdges();
    List<Own> frame = new ArrayList<>();
    long weight = 0;
    for (int i = 0; i < fresh.size(); i++) {
      Own own = fresh.get(i);
      if (own.referents().length > each) {
        spooledWide.add(encode(List.of(own)));
        own = new Own(own.id(), WIDE, NO_IDS);
      }
      frame.add(own);
      weight += 1 + own.referents().length / REFERENTS_AN_OBJECT;
      if (weight >= each || i + 1 == fresh.size()) {
        spooledObjects.add(encode(frame));
        frame.clear();
        weight = 0;
      }
    }
  }

  private static byte[] encode(List<Own> objects) {
    return PARTS.encode(new Part(objects, NO_IDS, NO_IDS));
  }

  @Override
  public boolean writeSome() {
    if (!spooledCommits.isEmpty()) {
      Part part = PARTS.decode(spooledCommits.remove());
      WindowReplay.store(part.commits(), stored);
      sum += part.sum();
      return true;
    }
    edges.endRun();
    for (long work = 0; work < limits.storage().buildStepLinks(); ) {
      if (objects.isEmpty() && !spooledObjects.isEmpty()) {
        objects.addAll(PARTS.decode(spooledObjects.remove()).objects());
      }
      if (objects.isEmpty() && edges.isEmpty()) {
        packLast();
        rows.finish();
        return false;
      }
      work += writeNext();
    }
    return true;
  }

  @Override
  public long sum() {
    return sum;
  }

  @Override
  public void flush() {
    census.flush();
  }

  /** Writes the lowest row, with some of its referrers. Returns a measure of the work. */
  private int writeNext() {
    boolean own =
        !objects.isEmpty() && (edges.isEmpty() || objects.getFirst().id() <= edges.target());
    long id = own ? objects.getFirst().id() : edges.target();
    if (id < last.id()) {
      // It came twice, or out of order. The sum will show that, and the build is made again.
      sum += ~hash(takeObject());
      return 1;
    }
    if (id != last.id()) {
      packLast();
    }
    Row row = id == last.id() ? last : Row.empty(id);
    int size = row.size();
    long[] out = NO_IDS;
    if (own) {
      Own object = takeObject();
      sum += hash(object);
      size = object.size();
      out = object.referents();
    }
    long[] in = takeReferrers(id);
    Links all = referrers.add(id, row.referrers(), in);
    long hint = row.referrers().count() == 0 && in.length > 0 ? in[0] : row.lead();
    last =
        new Row(
            id,
            size,
            base,
            0,
            referents.add(id, row.referents(), out),
            all,
            all.count() == 1
                ? new Hints(hint, true, Hints.ABSENT)
                : new Hints(Hints.ABSENT, false, hint),
            Rank.OLD,
            0,
            Mark.NONE);
    return 1 + in.length + out.length;
  }

  private Own takeObject() {
    Own own = objects.remove();
    return own.size() == WIDE ? PARTS.decode(spooledWide.remove()).objects().getFirst() : own;
  }

  private void packLast() {
    if (last.id() >= 0) {
      census.rowAdded();
      rows.add(last.id(), last.used(), last.encode());
    }
  }

  private long[] takeReferrers(long id) {
    gathered.clear();
    while (!edges.isEmpty()
        && edges.target() == id
        && gathered.size() < limits.paging().linkIds()) {
      long referrer = edges.remove();
      sum += edgeHash(id, referrer);
      gathered.add(referrer);
    }
    return gathered.toLongArray();
  }

  private static long hash(Own object) {
    long hash = hash(~object.id(), object.size());
    for (long referent : object.referents()) {
      hash = hash(hash, referent);
    }
    return hash;
  }

  private static long edgeHash(long target, long referrer) {
    return hash(hash(0, target), referrer);
  }

  private static long hash(long hash, long value) {
    return HashCommon.murmurHash3(HashCommon.mix(hash) + value + 1);
  }
}
