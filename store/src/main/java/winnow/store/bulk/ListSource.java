package winnow.store.bulk;

import java.util.ArrayList;
import java.util.List;
import winnow.model.Position;
import winnow.model.log.DroppedLinks;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.store.Contents;
import winnow.store.Metering.Job;
import winnow.store.objects.Header;
import winnow.store.objects.OldList;

/** Gives a copy that is being filled the references of its {@link UnknownLists}. */
public record ListSource(Replica replica, Contents contents) {
  /** Stands for an object's newest version, in place of a TID that replaced it. */
  static final long NEWEST = 0;

  /** Asks a copy that has reached {@code need} for the version of each id that a TID replaced. */
  @RequestId(value = 0x515bbd42480e238bL, cost = Cost.READ)
  public record GetLists(int partition, long need, long[] ids, long[] replacedAt)
      implements Request<Lists> {}

  /** The first few of them, in order. */
  public record Lists(List<Found> found, Position position) {}

  /** The version is 0 if it has been pruned. A newest version's references are all its own. */
  public record Found(long version, OldList refs) {
    static final Found NOTHING = whole(0, new long[0]);

    static Found whole(long version, long[] refs) {
      return new Found(version, new OldList(refs, List.of(), DroppedLinks.UNKNOWN, List.of()));
    }
  }

  public void serve() {
    replica.network().serve(GetLists.class, replica.partition(), this::answer);
  }

  private Lists answer(GetLists request) {
    replica.awaitPosition(request.need());
    replica.paceIdly();
    return contents.metering().run(MemoryUse.ANSWERS, () -> lookUp(request));
  }

  private Job<Lists> lookUp(GetLists request) {
    List<Job<Found>> jobs = new ArrayList<>();
    long bytes = 0;
    for (int i = 0;
        i < request.ids().length && bytes < contents.tuning().reading().streamBytes();
        i++) {
      jobs.add(lookUp(request.ids()[i], request.replacedAt()[i]));
      bytes += jobs.getLast().bytes();
    }
    return new Job<>(
        bytes,
        () -> new Lists(jobs.stream().map(job -> job.work().get()).toList(), replica.place()));
  }

  private Job<Found> lookUp(long id, long replacedAt) {
    Header newest = replica.reclaimed().contains(id) ? null : contents.headers().get(id);
    if (newest == null) {
      return Job.of(Found.NOTHING);
    }
    if (replacedAt == NEWEST) {
      return new Job<>(
          (long) Long.BYTES * newest.refCount(replica.rows()),
          () -> Found.whole(newest.version(), newest.refs(replica.rows())));
    }
    return contents
        .oldVersions()
        .replacedAt(id, replacedAt)
        .map(row -> new Job<>(row.listBytes(), () -> new Found(row.header().version(), row.list())))
        .orElse(Job.of(Found.NOTHING));
  }
}
