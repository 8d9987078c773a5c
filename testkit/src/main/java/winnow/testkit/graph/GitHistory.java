package winnow.testkit.graph;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import winnow.backup.DirectClient;
import winnow.backup.Import;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.testkit.Violation;
import winnow.v1.StoredObject;

/** A repository's objects in a new database, below one holder that names some of its commits. */
public final class GitHistory implements Part {
  private static final int IDS_A_READ = 5_000;

  private final Session session;
  private final GitObjects objects;
  private final Known holder = new Known(Ids.FIRST);
  private final IdSet all;
  private final Site site;
  private IdSet live;

  /** Imports them. */
  public GitHistory(DirectClient nodes, Session session, GitObjects objects) {
    this.session = session;
    this.objects = objects;
    all = objects.reachedFrom(objects.tips());
    live = all;
    Import load = Import.begin(nodes, ThreadLocalRandom.current().nextLong(), 0);
    Import.Writer writer = load.writer();
    all.forEach(id -> writer.add(id, objects.refsOf(id), body(id)));
    writer.add(holder.id(), objects.tips(), body(holder.id()));
    holder.committed(objects.tips(), Bodies.UNMARKED, session.bodies(), load.tid());
    writer.add(Ids.ROOT, new long[] {holder.id()}, new byte[0]);
    writer.flush();
    load.finish(all.size() + 2, GitObjects.ID_LIMIT, new IdSet());
    session.client().operator().resume();
    site = new Site(session, List.of(holder));
  }

  public Site site() {
    return site;
  }

  /** Makes the holder name only these commits, which must be alive. */
  public Edit.Receipt keepOnly(long... commits) {
    live = objects.reachedFrom(commits);
    return session.edit().write(holder, commits).commit();
  }

  @Override
  public Census census() {
    IdSet dead = all.without(live);
    return new Census(live.size(), bytes(live), dead.size(), bytes(dead));
  }

  @Override
  public void check() {
    session.expectDead(all.without(live).toArray());
    for (IdSet rest = live.copy(); !rest.isEmpty(); ) {
      session.read(rest.take(IDS_A_READ).toArray()).forEach(this::expectWhole);
    }
  }

  private void expectWhole(StoredObject object) {
    long[] refs = object.getRefsList().stream().mapToLong(Long::longValue).toArray();
    if (!Arrays.equals(refs, objects.refsOf(object.getId()))
        || !Arrays.equals(object.getData().toByteArray(), body(object.getId()))) {
      throw new Violation("live object " + object.getId() + " is not as it was imported");
    }
  }

  private byte[] body(long id) {
    return session.bodies().of(id, 0, Bodies.UNMARKED);
  }

  private long bytes(IdSet ids) {
    return LongStream.of(ids.toArray()).map(id -> session.bodies().length(id, 0)).sum();
  }
}
