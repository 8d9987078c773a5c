package winnow.database.store;

import java.util.function.BooleanSupplier;
import winnow.model.IdSet;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.model.message.StoreCalls;
import winnow.replica.PartitionState;
import winnow.replica.Replica;
import winnow.runtime.Network;

/**
 * One copy of one partition of the objects.
 *
 * <p>Space comes back in stages, each with a durable {@link Backlog}: {@link Purge} and {@link
 * OldVersions} free bodies in {@link Space}, the {@link Puncher} returns the pages that are wholly
 * dead, and the {@link Rewriter} empties those that are partly so.
 */
final class Store implements PartitionState<StoreKind.Writes> {
  /** Moving bodies takes space before it gives any, so it stops when freeing is this far behind. */
  private static final long REWRITE_UNLESS_BEHIND_MS = 10_000;

  private final Replica replica;
  private final Contents contents;
  private final Purge purge;
  private final Intake intake;

  Store(Replica replica) {
    this.replica = replica;
    contents = Contents.open(replica);
    purge = new Purge(replica, contents);
    intake = new Intake(replica, contents);
  }

  void start() {
    Bodies bodies = new Bodies(replica, contents);
    Reads reads = new Reads(replica, contents, bodies);
    Outlet outlet = new Outlet(replica, bodies);
    Network network = replica.network();
    network.serve(StoreCalls.Read.class, replica.partition(), reads::read);
    network.serve(StoreCalls.Inspect.class, replica.partition(), reads::inspect);
    network.serve(StoreCalls.FetchBody.class, replica.partition(), bodies::supply);
    network.serve(BulkCalls.Load.class, replica.partition(), intake::load);
    network.serve(BulkCalls.Pin.class, replica.partition(), outlet::pin);
    network.serve(BulkCalls.GetItems.class, replica.partition(), outlet::items);
    network.serve(BulkCalls.GetReclaimed.class, replica.partition(), outlet::reclaimed);

    BooleanSupplier pinned = () -> replica.filesPinned() || outlet.isPinned();
    purge.start();
    contents.oldVersions().start();
    new Puncher(replica, contents, pinned).start();
    new Rewriter(replica, contents, () -> pinned.getAsBoolean() || freeingIsBehind()).start();
    new Compaction(replica, contents).start();
    new Scrub(replica, contents, bodies).start();
  }

  @Override
  public void apply(long tid, StoreKind.Writes share) {
    for (Write write : share.writes()) {
      contents.write(tid, write);
    }
  }

  @Override
  public void notice(long tid, Notice notice) {
    if (notice instanceof Notice.Loading) {
      intake.begin(tid);
    } else if (notice instanceof Notice.Base base) {
      intake.end(base);
    }
  }

  @Override
  public void reclaim(long tid, long sweep, IdSet ids) {
    purge.add(ids);
  }

  @Override
  public Runnable flush() {
    return contents.flush();
  }

  @Override
  public long settledMs() {
    long nowMs = replica.time().clockMs();
    long pruned = contents.oldVersions().settledMs(nowMs);
    long rewritten = contents.space().toRewrite.settledMs(nowMs);
    return Math.min(freedThroughMs(nowMs), Math.min(pruned, rewritten));
  }

  @Override
  public void close() {
    contents.close();
  }

  private boolean freeingIsBehind() {
    long nowMs = replica.time().clockMs();
    // The older work goes first, or a puncher that stays behind would stop rewriting for ever.
    long rewriterLateMs = nowMs - contents.space().toRewrite.settledMs(nowMs);
    return nowMs - freedThroughMs(nowMs) > Math.max(REWRITE_UNLESS_BEHIND_MS, rewriterLateMs);
  }

  private long freedThroughMs(long nowMs) {
    return Math.min(purge.settledMs(nowMs), contents.space().toPunch.settledMs(nowMs));
  }
}
