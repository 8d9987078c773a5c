package winnow.ledger.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.model.IdSet;

/**
 * The orphans that commits would have linked, had the disks had room. Each is kept for one window,
 * which begins when the disks are no longer full, but at most {@link #WAITS_MS} after the refusal.
 * So one attempt cannot keep a disk full for ever. All times are on the window's clock, which
 * leaves out outages.
 *
 * @param groups oldest first. An id is in one at most
 */
public record RefusedLinks(List<Group> groups) {
  public static final RefusedLinks NONE = new RefusedLinks(List.of());

  /** After a link has found no room, an operator has so long to make some, or to pause. */
  public static final long WAITS_MS = 600_000;

  /** Every save of the ledger's state writes them all. */
  public static final long MOST_BYTES = 1 << 20;

  private static final int GROUPS_A_LIFE = 64;

  /**
   * Refusals that were close in time.
   *
   * @param atMs the time of the last of them
   * @param keepsAll whether there was no room for their ids, so that no orphan may go
   */
  public record Group(long atMs, IdSet ids, boolean keepsAll) {
    /** {@code fullAtMs} is when a disk was last full. */
    public boolean lastsAt(long clockMs, long fullAtMs, long graceMs) {
      return clockMs - graceMs < Math.clamp(fullAtMs, atMs, atMs + WAITS_MS);
    }
  }

  public long bytes() {
    return groups.stream().mapToLong(group -> group.ids().bytes()).sum();
  }

  /** For the status. */
  public Optional<String> describe() {
    if (groups.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        groups.stream().anyMatch(Group::keepsAll)
            ? "all orphans are kept for now, since a full disk has refused links to too many"
            : "a full disk has refused links to %d objects, which are kept for one window after there is room, or after %d minutes"
                .formatted(
                    groups.stream().mapToLong(group -> group.ids().size()).sum(),
                    WAITS_MS / 60_000));
  }

  public RefusedLinks plus(IdSet ids, long clockMs, long graceMs) {
    List<Group> next = new ArrayList<>();
    long spanMs = (WAITS_MS + graceMs) / GROUPS_A_LIFE;
    IdSet newest = new IdSet();
    boolean keepsAll = false;
    for (Group group : groups) {
      IdSet others = group.ids().without(ids);
      if (group.atMs() / spanMs == clockMs / spanMs) {
        newest.addAll(others);
        keepsAll |= group.keepsAll();
      } else if (group.keepsAll() || !others.isEmpty()) {
        next.add(new Group(group.atMs(), others, group.keepsAll()));
      }
    }
    newest.addAll(ids);
    boolean fits = new RefusedLinks(next).bytes() + newest.bytes() <= MOST_BYTES;
    next.add(new Group(clockMs, fits ? newest : new IdSet(), keepsAll || !fits));
    return new RefusedLinks(List.copyOf(next));
  }

  /** Without those that have ended whatever the disks hold. */
  RefusedLinks at(long clockMs, long graceMs) {
    return new RefusedLinks(
        groups.stream().filter(group -> group.lastsAt(clockMs, clockMs, graceMs)).toList());
  }
}
