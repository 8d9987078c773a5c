package winnow.ledger.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.model.IdSet;
import winnow.model.codec.Since;
import winnow.model.log.LedgerRecord;

/**
 * The orphans that commits would have linked, had the disks had room. Each is kept for one window,
 * which begins when the disks have room for its commit, but at most {@link #WAITS_MS} after the
 * refusal. So one attempt cannot keep a disk full for ever. All times are on the window's clock,
 * which leaves out outages.
 *
 * <p>An upload or a part comes ahead of its transaction, whose links nobody has seen. So it keeps
 * every orphan whose window is still open, for long enough to make room or to name the links. A
 * later refusal gives those orphans no more time, or a job that is tried again and again would
 * never let one go.
 *
 * @param groups oldest first. An id is only in the newest that named it. A group that has lost all
 *     its ids to smaller refusals stays, since all groups wait for the room that any of them needs
 */
public record RefusedLinks(List<Group> groups) {
  public static final RefusedLinks NONE = new RefusedLinks(List.of());

  /** After a link has found no room, an operator has so long to make some, or to pause. */
  public static final long WAITS_MS = 600_000;

  /** Every save of the ledger's state writes them all. */
  public static final long MOST_BYTES = 1 << 20;

  /**
   * Objects that may be orphans, and were only written, join the list while it is this small.
   * Nearly all of them are live, so they must not fill it.
   */
  public static final long MOST_BYTES_WITH_WRITTEN = MOST_BYTES / 16;

  public static final long NEVER = Long.MAX_VALUE;

  private static final int GROUPS_A_LIFE = 64;

  /**
   * Refusals that were close in time.
   *
   * @param atMs the time of the last of them
   * @param keepsAll whether there was no room for their ids, so that no orphan may go
   * @param unseenAtMs the time of the first whose links were not seen, or {@link #NEVER}
   * @param neededBytes the room that the largest needs, or 0 if that of some is not known
   */
  public record Group(
      long atMs, IdSet ids, boolean keepsAll, long unseenAtMs, @Since(7) long neededBytes) {
    /** {@code fullAtMs} is when the disks last lacked room. */
    public boolean lastsAt(long clockMs, long fullAtMs, long graceMs) {
      return clockMs - graceMs < Math.clamp(fullAtMs, atMs, atMs + WAITS_MS);
    }

    /**
     * While it lasts, the floor waits where it was due at this time. That moves on {@link
     * #WAITS_MS} after there is room, or should have been. So however long the window is, the floor
     * stands for twice that at most, and then follows as far behind.
     */
    public long windowsOpenAtMs(long clockMs, long fullAtMs) {
      if (unseenAtMs == NEVER) {
        return NEVER;
      }
      long roomAtMs = Math.clamp(fullAtMs, unseenAtMs, unseenAtMs + WAITS_MS);
      return unseenAtMs + Math.max(0, clockMs - roomAtMs - WAITS_MS);
    }
  }

  public long bytes() {
    return groups.stream().mapToLong(group -> group.ids().bytes()).sum();
  }

  /** Whether logging this refusal would add nothing to one that was logged since that time. */
  public boolean hasSince(long sinceMs, LedgerRecord.LinksRefused refusal) {
    if (groups.isEmpty()) {
      return false;
    }
    Group last = groups.getLast();
    return last.atMs() > sinceMs
        && (last.keepsAll() || refusal.ids().without(last.ids()).isEmpty())
        && (last.unseenAtMs() != NEVER || !refusal.unseen())
        && covers(last.neededBytes(), refusal.bytes());
  }

  /** Whether room for the first is room for the other. An unknown size may be the largest. */
  private static boolean covers(long neededBytes, long otherBytes) {
    return neededBytes == 0 || (otherBytes > 0 && otherBytes <= neededBytes);
  }

  /** For the status. */
  public Optional<String> describe() {
    if (groups.isEmpty()) {
      return Optional.empty();
    }
    if (groups.stream().anyMatch(group -> group.unseenAtMs() != NEVER)) {
      return Optional.of(
          "a full disk has refused an upload or a part, whose transaction may link any orphan, so windows end up to %d minutes late"
              .formatted(2 * WAITS_MS / 60_000));
    }
    // A call of keep has no size, and is taken whatever the disks hold.
    String cause =
        groups.stream().anyMatch(group -> group.neededBytes() == 0)
            ? "clients have asked to keep, or a full disk has refused links to,"
            : "a full disk has refused links to";
    return Optional.of(
        groups.stream().anyMatch(Group::keepsAll)
            ? "all orphans are kept for now, since %s too many".formatted(cause)
            : "%s %d objects, which are kept for one window after there is room, or after %d minutes"
                .formatted(
                    cause,
                    groups.stream().mapToLong(group -> group.ids().size()).sum(),
                    WAITS_MS / 60_000));
  }

  public RefusedLinks plus(LedgerRecord.LinksRefused refusal, long clockMs, long graceMs) {
    IdSet ids = refusal.ids();
    long unseenAtMs = refusal.unseen() ? clockMs : NEVER;
    List<Group> next = new ArrayList<>();
    long spanMs = (WAITS_MS + graceMs) / GROUPS_A_LIFE;
    IdSet newest = new IdSet();
    boolean keepsAll = false;
    long needed = refusal.bytes();
    for (Group group : groups) {
      IdSet others = group.ids().without(ids);
      if (group.atMs() / spanMs == clockMs / spanMs) {
        newest.addAll(others);
        keepsAll |= group.keepsAll();
        needed = covers(needed, group.neededBytes()) ? needed : group.neededBytes();
        unseenAtMs = Math.min(unseenAtMs, group.unseenAtMs());
      } else if (group.keepsAll()
          || group.unseenAtMs() != NEVER
          || !others.isEmpty()
          || !covers(refusal.bytes(), group.neededBytes())) {
        next.add(
            new Group(
                group.atMs(), others, group.keepsAll(), group.unseenAtMs(), group.neededBytes()));
      }
    }
    newest.addAll(ids);
    boolean fits = new RefusedLinks(next).bytes() + newest.bytes() <= MOST_BYTES;
    next.add(
        new Group(clockMs, fits ? newest : new IdSet(), keepsAll || !fits, unseenAtMs, needed));
    return new RefusedLinks(List.copyOf(next));
  }

  /** Without those that have ended whatever the disks hold. */
  RefusedLinks at(long clockMs, long graceMs) {
    return new RefusedLinks(
        groups.stream().filter(group -> group.lastsAt(clockMs, clockMs, graceMs)).toList());
  }
}
