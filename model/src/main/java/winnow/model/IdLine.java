package winnow.model;

import java.util.random.RandomGenerator;

/**
 * A line that rises faster than any database hands out ids, through one id at one time.
 *
 * <p>Whatever starts from a copy, be it of the ledger's folders or a backup, cannot know which ids
 * were given after the copy was made. It skips to this line, which all copies share. A later start
 * is then above every earlier one, whichever copies they were made from.
 */
public record IdLine(long id, long wallMicros) {
  private static final long EACH_MICROSECOND = 1_024;

  /** About nine years. A wrong clock must not use up the ids. */
  private static final long LONGEST_MICROS = 1L << 48;

  /** In the year 2112. */
  private static final long LATEST_MICROS = 1L << 52;

  private static final long MOST_BY_CHANCE = 1L << 48;

  public long at(long micros) {
    return id + EACH_MICROSECOND * Math.clamp(micros - wallMicros, 0, LONGEST_MICROS);
  }

  /**
   * Where a copy goes on that ends at this id and TID. If the clock cannot tell the time, chance
   * keeps the histories apart.
   */
  public long skipFrom(long nextId, long tid, long nowMicros, RandomGenerator random) {
    long onTheLine = at(nowMicros);
    return onTheLine > nextId && nowMicros - wallMicros < LONGEST_MICROS && nowMicros > tid
        ? onTheLine
        : Math.max(nextId, onTheLine) + random.nextLong(Ids.LOST, MOST_BY_CHANCE);
  }

  /**
   * The first id of a database that is restored from a backup or an export with this id and TID.
   *
   * <p>Their id is on the old database's line. Earlier releases wrote the next id, which may be far
   * below it, so the line of a database that was founded in 1970 counts too. The further jump
   * allows for two clusters' clocks.
   *
   * @param importTid the time of day, or just above {@code tid} if the clock is behind that
   */
  public static long afterRestore(long id, long tid, long importTid, RandomGenerator random) {
    long now = importTid - 1;
    long from = Math.max(Math.max(id, tid), leastAfterRestore(tid));
    return new IdLine(from, tid).skipFrom(from, tid, now, random) + Ids.LOST;
  }

  /** A database that is restored at this TID or later gives no id below this. */
  public static long leastAfterRestore(long tid) {
    return EACH_MICROSECOND * Math.min(tid, LATEST_MICROS);
  }
}
