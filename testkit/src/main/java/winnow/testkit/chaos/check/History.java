package winnow.testkit.chaos.check;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.testkit.chaos.record.Digest;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/** The graph at every TID, made by running the committed requests one after another. */
final class History {
  /** Ascending ids, and the TID that created each. */
  record Referrers(long[] ids, long[] created) {}

  final Timeline timeline;
  final long window;
  private final Verdict verdict;
  private final List<Outcomes.Request> commits;
  private final Lives lives = new Lives();
  private final Map<Long, Referrers> sortedReferrers = new HashMap<>();

  History(StoredObject firstRoot, List<Outcomes.Request> commits, long window, Verdict verdict) {
    this.window = window;
    this.verdict = verdict;
    this.commits = commits;
    this.timeline = new Timeline(commits, verdict);
    Life root = lives.create(0);
    root.add(
        new Life.Version(firstRoot.getVersion(), new long[0], Digest.value(firstRoot.getData())));
    commits.forEach(commit -> apply(commit.content(), commit.tid));
    root.used = Life.NEVER;
    spreadProtection();
  }

  @Nullable Life life(long id) {
    return lives.get(id);
  }

  Collection<Life> lives() {
    return lives.all();
  }

  Life.@Nullable Version version(long id, long tid) {
    Life life = lives.get(id);
    return life == null ? null : life.at(tid);
  }

  /** What a commit created or dropped a reference to. All of its orphans were below these. */
  List<Life> possibleTops(long tid) {
    int count = timeline.commitsThrough(tid);
    if (count == 0 || commits.get(count - 1).tid != tid) {
      return List.of();
    }
    var ids = new LongOpenHashSet();
    for (Write write : writesOf(commits.get(count - 1).content(), tid)) {
      Life.Version before = version(write.getId(), tid - 1);
      if (before == null) {
        ids.add(write.getId());
      } else {
        var kept = new LongOpenHashSet(write.getRefsList());
        LongStream.of(before.refs()).filter(ref -> !kept.contains(ref)).forEach(ids::add);
      }
    }
    return ids.longStream().mapToObj(lives::get).filter(Objects::nonNull).toList();
  }

  Referrers everReferrers(long id) {
    return sortedReferrers.computeIfAbsent(
        id,
        _ -> {
          Life life = lives.get(id);
          long[] ids =
              Stream.iterate(
                      life == null ? null : life.referrers,
                      Objects::nonNull,
                      Life.Referrer::earlier)
                  .mapToLong(referrer -> referrer.source().id)
                  .sorted()
                  .distinct()
                  .toArray();
          return new Referrers(
              ids,
              LongStream.of(ids)
                  .map(source -> Objects.requireNonNull(lives.get(source)).created())
                  .toArray());
        });
  }

  /** The object may not be reclaimed sooner. NEVER if it is reachable in the end. */
  long earliestEnd(Life life) {
    return life.protectedAt == Life.NEVER
        ? Life.NEVER
        : timeline.earliestAfter(life.protectedAt - 1) + window;
  }

  private void apply(CommitRequest commit, long tid) {
    commit.getWritesList().forEach(write -> requireCurrent(write.getId(), write.getVersion(), tid));
    commit.getChecksList().forEach(check -> requireCurrent(check.getId(), check.getVersion(), tid));
    for (Edit edit : commit.getEditsList()) {
      verdict.test(
          Promise.DEAD_REFUSED,
          lives.get(edit.getId()) != null,
          () -> "commit %d edits %d, which was never created".formatted(tid, edit.getId()));
    }
    // All are written first, since one may refer to another that the commit creates.
    List<Life> written = writesOf(commit, tid).stream().map(write -> write(write, tid)).toList();
    written.forEach(life -> use(life, tid));
  }

  /** With a write for each edit, of the version that was current just before the commit. */
  private List<Write> writesOf(CommitRequest commit, long tid) {
    List<Write> writes = new ArrayList<>(commit.getWritesList());
    for (Edit edit : commit.getEditsList()) {
      Life.Version before = version(edit.getId(), tid - 1);
      if (before != null) {
        List<Long> refs = new ArrayList<>(Longs.asList(before.refs()));
        refs.addAll(
            edit.getAddList().stream().distinct().filter(id -> !before.refersTo(id)).toList());
        refs.removeAll(edit.getDropList());
        ByteString digest = ByteString.copyFrom(Longs.toByteArray(before.digest()));
        writes.add(Write.newBuilder().setId(edit.getId()).addAllRefs(refs).setData(digest).build());
      }
    }
    return writes;
  }

  private void requireCurrent(long id, long named, long tid) {
    Life life = lives.get(id);
    long current = life == null ? 0 : life.last().tid();
    verdict.test(
        Promise.SERIAL,
        named == current,
        () ->
            "commit %d named version %d of object %d, which had version %d"
                .formatted(tid, named, id, current));
  }

  private Life write(Write write, long tid) {
    Life known = lives.get(write.getId());
    Life life = known == null ? lives.create(write.getId()) : known;
    life.add(
        new Life.Version(tid, Longs.toArray(write.getRefsList()), Digest.value(write.getData())));
    return life;
  }

  /** A write uses its object, and each one that it adds or drops a reference to. */
  private void use(Life source, long tid) {
    source.used = tid;
    Life.Version before = source.at(tid - 1);
    var dropped = before == null ? new LongOpenHashSet() : new LongOpenHashSet(before.refs());
    new LongOpenHashSet(source.last().refs())
        .forEach(
            ref -> {
              Life target = dropped.remove(ref) ? null : use(ref, tid);
              if (target != null && ref != source.id) {
                target.referrers = new Life.Referrer(source, target.referrers);
              }
            });
    dropped.forEach(ref -> use(ref, tid));
  }

  private @Nullable Life use(long id, long tid) {
    Life life = lives.get(id);
    if (life == null) {
      verdict.test(
          Promise.DEAD_REFUSED,
          false,
          () -> "commit %d refers to %d, which was never created".formatted(tid, id));
    } else {
      life.used = tid;
    }
    return life;
  }

  /**
   * An object is protected while the root reaches it, and whenever an object that reaches it is
   * used. The last such moment is the newest use among all that reach it in the final graph: had
   * the path changed since, that change would be a newer use of an object further down it.
   * Reclaiming is for good, so only the last moment matters.
   */
  private void spreadProtection() {
    var stack = new ArrayDeque<Life>();
    for (Life source :
        lives.all().stream()
            .sorted(Comparator.comparingLong((Life life) -> life.used).reversed())
            .toList()) {
      for (stack.push(source); !stack.isEmpty(); ) {
        Life life = stack.pop();
        if (life.protectedAt == 0) {
          life.protectedAt = source.used;
          LongStream.of(life.last().refs())
              .mapToObj(lives::get)
              .filter(Objects::nonNull)
              .forEach(stack::push);
        }
      }
    }
  }
}
