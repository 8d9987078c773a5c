package winnow.simulator.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** All that ever happened to one object. */
public final class Life {
  /** The object as one commit wrote it. */
  public record Version(long tid, List<Long> refs, byte[] body) {}

  private final long id;
  private final List<Version> versions = new ArrayList<>();

  /** The last commit that used the object. */
  long usedAt;

  /** The last commit just before or after which the root, or an object in use, reached it. */
  long neededAt;

  /** The base of the index's last build, which knows of no earlier use. */
  long rebuiltAt;

  /** The TID of the Execute that reclaimed it, or 0. */
  long reclaimedAt;

  /** The last commit that cut it off from the root, or created it unreachable. */
  long orphanedAt;

  /** The last commit that made it reachable when it was an orphan. */
  long rescuedAt;

  /** Once it is reclaimed: the survivors that it still refers to in the index. */
  final Set<Long> unreleased = new TreeSet<>();

  Life(long id) {
    this.id = id;
  }

  public long id() {
    return id;
  }

  public boolean isReclaimed() {
    return reclaimedAt != 0;
  }

  public long neededAt() {
    return neededAt;
  }

  /** Its last use, as the index knows it. */
  long lastUse() {
    return Math.max(usedAt, rebuiltAt);
  }

  /** An orphan must go once the floor is here. */
  long dueAt() {
    return Math.max(neededAt, rebuiltAt);
  }

  public Version newest() {
    return versions.getLast();
  }

  public List<Version> versions() {
    return versions;
  }

  Optional<Version> at(long tid) {
    return versions.reversed().stream().filter(version -> version.tid() <= tid).findFirst();
  }

  /** The TIDs at which it was written or reclaimed. */
  Stream<Long> changes() {
    return Stream.concat(
        versions().stream().map(it -> it.tid()), Stream.of(reclaimedAt).filter(at -> at != 0));
  }

  boolean wasReclaimedBy(long tid) {
    return reclaimedAt != 0 && reclaimedAt <= tid;
  }

  /** Whether it had the same body and list after both TIDs. */
  boolean isAlikeAt(long one, long other) {
    Optional<Version> first = at(one);
    Optional<Version> second = at(other);
    return first.isPresent()
        && second.isPresent()
        && first.get().refs().equals(second.get().refs())
        && Arrays.equals(first.get().body(), second.get().body());
  }

  boolean wasRewrittenAt(long tid) {
    return at(tid - 1).isPresent() && at(tid).orElseThrow().tid() == tid;
  }

  /** The references that the commit at this TID dropped, in their earlier order. */
  List<Long> droppedAt(long tid) {
    Set<Long> after = new HashSet<>(at(tid).orElseThrow().refs());
    return at(tid - 1).stream()
        .flatMap(before -> before.refs().stream())
        .filter(ref -> !after.contains(ref))
        .toList();
  }
}
