package winnow.testkit.graph;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import winnow.backup.DirectClient;
import winnow.backup.Import;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.testkit.Parallel;

/** A {@link Region} that went straight into the stores of a new database, and the site round it. */
public record Imported(Site site, Archive archive) {
  private static final int WRITERS = Math.min(8, Runtime.getRuntime().availableProcessors());

  public static Imported load(DirectClient nodes, Session session, Region.Plan plan) {
    List<Known> holders = List.of(new Known(Ids.FIRST), new Known(Ids.FIRST + 1));
    long firstId = Ids.FIRST + holders.size();
    Region region =
        plan.at(plan.layout().ids(plan.bodies().seed(), firstId), holders.getLast().id(), Ids.ROOT);
    Import load = Import.begin(nodes, ThreadLocalRandom.current().nextLong(), 0);
    Parallel.each(WRITERS, WRITERS, share -> addShare(load.writer(), region, share));

    Import.Writer writer = load.writer();
    writer.add(Ids.ROOT, Known.ids(holders), new byte[0]);
    for (int i = 0; i < holders.size(); i++) {
      Forest forest = region.forests().get(i);
      var refs = new long[] {forest.top()};
      Known holder = holders.get(i);
      writer.add(holder.id(), refs, session.bodies().of(holder.id(), 0, Bodies.UNMARKED));
      holder.committed(refs, Bodies.UNMARKED, session.bodies(), load.tid());
    }
    writer.flush();
    load.finish(
        region.size() + holders.size() + 1, firstId + plan.layout().span(plan.ids()), new IdSet());
    session.client().operator().resume();

    var site = new Site(session, holders);
    return new Imported(site, site.add(new Archive(session, region, holders.getFirst())));
  }

  /** In the order of their positions, so that the two forests are mixed on disk as well. */
  private static void addShare(Import.Writer writer, Region region, int share) {
    long end = region.size() * (share + 1) / WRITERS;
    for (long position = region.size() * share / WRITERS; position < end; position++) {
      Region.Member member = region.at(position);
      Draft draft = region.last(member.forest(), member.number());
      writer.add(draft.id(), draft.refs(), draft.body());
    }
    writer.flush();
  }
}
