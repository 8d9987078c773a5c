package winnow.collector.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import winnow.collector.index.block.BlockWriter;
import winnow.collector.index.sort.EdgeSorter;
import winnow.collector.index.sort.ObjectSpool;
import winnow.collector.index.sort.Spool;
import winnow.collector.index.trash.Mark;
import winnow.model.Rank;
import winnow.model.log.JudgeRecord.Judged;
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
  private static final long[] NO_IDS = {};

  private final Rows stored;
  private final long base;
  private final CollectorTuning limits;
  private final IndexHeader census;
  private final BlockWriter rows;
  private final LinkEditor referents;
  private final LinkEditor referrers;
  private final EdgeSorter edges;
  private final ObjectSpool objects;
  private final Spool spooledCommits;
  private final LongArrayList gathered = new LongArrayList();

  /** A row with many referrers is written in several goes. */
  private Row last = Row.empty(-1);

  private long sum;

  /** {@code judged} is named after the marker. */
  public IndexBuilder(
      Rows stored, DataFile scratch, Judged judged, long base, CollectorTuning limits) {
    this.stored = stored;
    this.base = base;
    this.limits = limits;
    census = new IndexHeader(stored);
    Marks.noteBuild(stored, judged, base);
    rows = new BlockWriter(stored, limits.storage().blockRows());
    referents = new LinkEditor(stored, LinkChunks.REFERENTS, limits);
    referrers = new LinkEditor(stored, LinkChunks.REFERRERS, limits);
    edges = new EdgeSorter(scratch, limits.storage().runEdges(), limits.storage().frameEdges());
    objects = new ObjectSpool(scratch);
    spooledCommits = new Spool(scratch);
  }

  @Override
  public void add(byte[] bytes, long takenThrough) {
    BuildPart part = BuildPart.decode(bytes);
    part.forEachEdge(
        (target, referrer) -> {
          if (referrer > takenThrough) {
            edges.add(target, referrer);
          }
        });
    part.objects().forEach(frame -> objects.add(frame, takenThrough));
    var commits = part.commits().stream().filter(commit -> commit.tid() > takenThrough).toList();
    if (!commits.isEmpty()) {
      spooledCommits.add(new BuildPart(List.of(), new byte[0], commits).encode());
    }
  }

  @Override
  public boolean writeSome() {
    if (!spooledCommits.isEmpty()) {
      BuildPart part = BuildPart.decode(spooledCommits.remove());
      WindowReplay.store(part.commits(), stored);
      sum += part.commits().stream().mapToLong(BuildPart::commitHash).sum();
      return true;
    }
    edges.endRun();
    for (long work = 0; work < limits.storage().buildStepLinks(); ) {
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
    boolean own = !objects.isEmpty() && (edges.isEmpty() || objects.nextId() <= edges.target());
    long id = own ? objects.nextId() : edges.target();
    if (id < last.id()) {
      // It came twice, or out of order. The sum will show that, and the build is made again.
      sum += ~hash(objects.remove());
      return 1;
    }
    if (id != last.id()) {
      packLast();
    }
    Row row = id == last.id() ? last : Row.empty(id);
    int size = row.size();
    long[] out = NO_IDS;
    if (own) {
      ObjectSpool.Item object = objects.remove();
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
      sum += BuildPart.edgeHash(id, referrer);
      gathered.add(referrer);
    }
    return gathered.toLongArray();
  }

  private static long hash(ObjectSpool.Item object) {
    return BuildPart.objectHash(object.id(), object.size(), object.referents());
  }
}
