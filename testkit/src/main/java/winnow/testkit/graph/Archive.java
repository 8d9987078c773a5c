package winnow.testkit.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import winnow.testkit.Parallel;
import winnow.testkit.graph.layout.Layout;
import winnow.v1.CommitRequest;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/** A {@link Region} in the database. Its neighbours stay live; its subject may be detached. */
public final class Archive implements Part {
  private static final int AT_ONCE = 24;
  private static final int SMALL_BODIES_A_READ = 3_000;
  private static final int LARGE_BODIES_A_READ = 300;
  private static final int BRANCHES_A_REWRITE = 8;

  /** Reading a larger region takes hours, so it is sampled. Counts and the audit cover it all. */
  private static final long MOST_READ_WHOLE = 500_000_000;

  private static final long SAMPLE = 40_000_000;

  private final Session session;
  private final Region region;
  private final Known holder;
  private final Set<Long> rescued = ConcurrentHashMap.newKeySet();
  private boolean detached;

  /** A region that is in the database, and whose subject's top hangs from {@code holder} alone. */
  Archive(Session session, Region region, Known holder) {
    this.session = session;
    this.region = region;
    this.holder = holder;
  }

  /** Commits a region, in parallel, and adds it to the site. */
  public static Archive load(Session session, Site site, Region.Plan plan, long hub) {
    if (plan.layout() == Layout.SPARSE || plan.bodies().sizes().areLarge()) {
      throw new IllegalArgumentException(
          "a graph with sparse ids or large bodies can only be imported: use a new database, and a"
              + " scenario that opens with that graph, such as burst");
    }
    List<Known> holders = site.holders(2);
    Region region = plan.at(session.allocate(plan.ids()), site.id(), hub);
    var archive = new Archive(session, region, holders.getFirst());
    archive.load(holders);
    return site.add(archive);
  }

  public Region region() {
    return region;
  }

  public Forest subject() {
    return region.subject();
  }

  public long subjectBytes() {
    return census(subject(), _ -> true).liveBytes();
  }

  public Known holder() {
    return holder;
  }

  /** Drops the one reference that holds the subject, along with the rest of this edit. */
  public Edit.Receipt detach(Edit edit) {
    detached = true;
    return edit.write(holder).commit();
  }

  /**
   * Cuts each of the subject's branches off its twig, in a commit of its own. {@link #detach} must
   * follow.
   */
  public void dropBranches() {
    Parallel.each(
        subject().branches(),
        AT_ONCE,
        branch -> {
          StoredObject twig = session.read(subject().id(subject().twig(branch))).getFirst();
          Write emptied =
              Write.newBuilder()
                  .setId(twig.getId())
                  .setVersion(twig.getVersion())
                  .setData(twig.getData())
                  .build();
          session.client().commit(CommitRequest.newBuilder().addWrites(emptied).build());
        });
  }

  /** Notes that a live object now refers to this member of a detached {@link Shape#TREE}. */
  public void rescue(long number) {
    rescued.add(number);
  }

  /** Whether this member of the subject must stay. */
  public boolean survives(long number) {
    if (!detached || rescued.isEmpty()) {
      return !detached;
    }
    for (long at = number; at < subject().foliage(); at = subject().above(at)) {
      if (rescued.contains(at)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Census census() {
    return census(subject(), this::survives).plus(census(region.neighbours(), _ -> true));
  }

  @Override
  public void check() {
    long step = region.bodies().sizes().areLarge() ? LARGE_BODIES_A_READ : SMALL_BODIES_A_READ;
    long stride = step * checkedOneIn();
    Parallel.each(
        (int) Math.ceilDiv(region.size(), stride),
        AT_ONCE,
        i -> check(i * stride, Math.min(region.size(), i * stride + step)));
  }

  /** The check reads one object in so many, in stretches that are spread evenly over the ids. */
  public long checkedOneIn() {
    return region.size() <= MOST_READ_WHOLE ? 1 : region.size() / SAMPLE;
  }

  private Census census(Forest forest, LongPredicate lives) {
    return LongStream.range(0, forest.size())
        .parallel()
        .mapToObj(
            number -> {
              int bytes = region.bodies().length(forest.id(number), forest.revision(number));
              return lives.test(number) ? new Census(1, bytes, 0, 0) : new Census(0, 0, 1, bytes);
            })
        .reduce(Census::plus)
        .orElseThrow();
  }

  /** Reads the objects between two positions, which lie together on disk. */
  private void check(long from, long to) {
    List<Region.Member> members = LongStream.range(from, to).mapToObj(region::at).toList();
    List<StoredObject> read = session.read(members.stream().mapToLong(Region.Member::id).toArray());
    var lingering = new LongArrayList();
    for (int i = 0; i < members.size(); i++) {
      Region.Member member = members.get(i);
      StoredObject object = read.get(i);
      if (!member.inSubject() || survives(member.number())) {
        region.last(member.forest(), member.number()).expect(object);
      } else if (!Session.isReclaimed(object)) {
        lingering.add(object.getId());
      }
    }
    if (!lingering.isEmpty()) {
      session.expectDead(lingering.toLongArray());
    }
  }

  private void load(List<Known> holders) {
    long trunks = commitTrunks(holders);
    var made = new long[subject().branches()];
    Parallel.each(made.length, AT_ONCE, branch -> made[branch] = commitBranches(branch, trunks));
    Parallel.each(
        Math.ceilDiv(made.length, BRANCHES_A_REWRITE),
        AT_ONCE,
        i ->
            rewrite(
                i * BRANCHES_A_REWRITE, Math.min(made.length, (i + 1) * BRANCHES_A_REWRITE), made));
    if (subject().shape().isChain()) {
      var twigs = CommitRequest.newBuilder();
      for (int branch = 0; branch < made.length; branch++) {
        twigs.addWrites(region.last(subject(), subject().twig(branch)).over(made[branch]));
      }
      session.client().commit(twigs.build());
    }
  }

  private long commitTrunks(List<Known> holders) {
    var trunks = CommitRequest.newBuilder();
    for (Forest forest : region.forests()) {
      for (long number = forest.foliage(); number < forest.size(); number++) {
        trunks.addWrites(region.draft(forest, number, 0).over(0));
      }
    }
    return session
        .edit()
        .write(holders.get(0), subject().top())
        .write(holders.get(1), region.neighbours().top())
        .commit(links -> session.client().commit(trunks.mergeFrom(links).build()))
        .tid();
  }

  private long commitBranches(int branch, long trunks) {
    var writes = new ArrayList<Write>();
    for (Forest forest : region.forests()) {
      for (long number = forest.first(branch); number < forest.first(branch + 1); number++) {
        writes.add(region.draft(forest, number, 0).over(0));
      }
      writes.add(region.draft(forest, forest.twig(branch), 1).over(trunks));
    }
    writes.sort(Comparator.comparingLong(Write::getId));
    return session.client().commit(CommitRequest.newBuilder().addAllWrites(writes).build());
  }

  private void rewrite(int fromBranch, int toBranch, long[] made) {
    var request = CommitRequest.newBuilder();
    for (Forest forest : region.forests()) {
      for (long number = forest.first(fromBranch); number < forest.first(toBranch); number++) {
        if (forest.revision(number) > 0) {
          request.addWrites(
              region.last(forest, number).over(made[(int) (number / forest.branchSize())]));
        }
      }
    }
    session.client().commit(request.build());
  }
}
