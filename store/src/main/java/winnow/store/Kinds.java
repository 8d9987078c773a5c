package winnow.store;

import winnow.store.objects.Header;
import winnow.store.objects.runs.VersionRuns;
import winnow.store.repair.Damage;
import winnow.store.segments.Region;

/** The kinds of row that a store keeps. Part of the disk format. */
public final class Kinds {
  /** One row: {@link Totals}. */
  static final char TOTALS = 'a';

  /** One row, while every body is being checked: how far that has got. See {@link Damage}. */
  public static final char TO_CHECK = 'c';

  /** By id and version: a body that failed its checksum, and is not repaired yet. */
  public static final char DAMAGED = 'd';

  /** One row: the segments that have been deleted, whose regions have no rows. */
  public static final char DELETED = 'e';

  /** By stripe, while a new copy is being filled: how far that has got. */
  public static final char TO_FILL = 'f';

  /** By id, while a copy catches up: a {@link Superseded} version. */
  public static final char SUPERSEDED = 'g';

  /** One row: how many headers the purge has left, and how far their removal has got. */
  public static final char DEAD_HEADERS = 'i';

  /** By page of ids: the newest {@link Header} of each. */
  public static final char HEADERS = 'h';

  /** By id: the newest references of an object that has too many for its header. */
  public static final char WIDE_REFS = 'w';

  /** By id and a number from 0: an edit of those references, since they were written whole. */
  public static final char EDITS = 'z';

  /** By id, while a copy is being filled: an object that was edited before its list had come. */
  public static final char UNKNOWN_LISTS = 'y';

  /** By id and the TID that replaced it: a version that snapshots may still read. */
  public static final char OLD_VERSIONS = 'v';

  /** From cluster version 6 on: most of those, in {@link VersionRuns}. */
  public static final char VERSION_RUNS = '}';

  /** By number: a {@link Region}. */
  public static final char REGIONS = 'm';

  /** One row, during a visit: the numbers of the regions whose files may not match their maps. */
  public static final char MARKED = 'n';

  public static final char TO_PURGE = 'p';
  public static final char TO_PURGE_IN_BULK = 'q';
  public static final char TO_PURGE_AT_LEISURE = 'l';
  public static final char TO_PURGE_MISSED = 'x';
  public static final char TO_CLEAN = 's';
  public static final char TO_REPACK = 'o';

  /** Old versions that wait for the pruning floor: those from the log, and those from a peer. */
  public static final char TO_PRUNE = 'r';

  public static final char TO_PRUNE_COPIED = 'u';

  /** From cluster version 6 on: the same for those that wait only for their window. */
  public static final char PLAIN_TO_PRUNE = '{';

  public static final char PLAIN_TO_PRUNE_COPIED = '|';

  /** One row: the sum of the old versions' bodies, which release 0.4.0 ignores. */
  public static final char OLD_BODY_BYTES = '$';

  /** Like {@link #TO_PRUNE_COPIED}: the versions that release 0.4.0 kept past their window. */
  public static final char KEPT = 'k';

  /** One row each, while that work is due: a {@link SavedDueTime}. */
  public static final char PRUNING_DUE = 't';

  public static final char KEPT_SINCE = 'j';
  public static final char COMPACTION_DUE = 'b';

  private Kinds() {}

  /** One empty row, from a share of a commit in parts until the notice that follows the commit. */
  public static final char INSIDE_A_COMMIT = '(';
}
