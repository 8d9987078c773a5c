package winnow.testkit.graph;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.server.backup.Import;
import winnow.server.backup.Visit;
import winnow.testkit.Parallel;

/** A {@link Region} that went straight into the stores of a new database, and the site round it. */
public record Imported(Site site, Archive archive) {
  private static final int WRITERS = Math.min(8, Runtime.getRuntime().availableProcessors());

  public static Imported load(Visit nodes, Session session, Region.Plan plan) {
    List<Known> holders = List.of(new Known(Ids.FIRST), new Known(Ids.FIRST + 1));
    long firstId = Ids.FIRST + holders.size();
    Region region = plan.at(position -> firstId + position, holders.getLast().id(), Ids.ROOT);
    Import load = Import.begin(nodes, ThreadLocalRandom.current().nextLong(), 0);
    Parallel.each(WRITERS, WRITERS, share -> addBranches(load.writer(), region, share));

    Import.Writer writer = load.writer();
    writer.add(Ids.ROOT, Known.ids(holders), new byte[0]);
    for (int i = 0; i < holders.size(); i++) {
      Forest forest = region.forests().get(i);
      var refs = new long[] {forest.top()};
      Known holder = holders.get(i);
      writer.add(holder.id(), refs, session.bodies().of(holder.id(), 0, Bodies.UNMARKED));
      holder.committed(refs, Bodies.UNMARKED, session.bodies(), load.tid());
      LongStream.range(forest.foliage(), forest.size())
          .forEach(number -> add(writer, region.last(forest, number)));
    }
    writer.flush();
    load.finish(region.size() + holders.size() + 1, firstId + plan.ids(), new IdSet());
    session.client().operator().resume();

    var site = new Site(session, holders);
    return new Imported(site, site.add(new Archive(session, region, holders.getFirst())));
  }

  /** In the order of their ids, so that the two forests are interleaved on disk as well. */
  private static void addBranches(Import.Writer writer, Region region, int share) {
    long branches = region.subject().branches();
    for (int branch = (int) (branches * share / WRITERS);
        branch < branches * (share + 1) / WRITERS;
        branch++) {
      var drafts = new ArrayList<Draft>();
      for (Forest forest : region.forests()) {
        LongStream.range(forest.first(branch), forest.first(branch + 1))
            .forEach(number -> drafts.add(region.last(forest, number)));
      }
      drafts.sort(Comparator.comparingLong(Draft::id));
      drafts.forEach(draft -> add(writer, draft));
    }
    writer.flush();
  }

  private static void add(Import.Writer writer, Draft draft) {
    writer.add(draft.id(), draft.refs(), draft.body());
  }
}
