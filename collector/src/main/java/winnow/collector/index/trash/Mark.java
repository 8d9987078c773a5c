package winnow.collector.index.trash;

import winnow.model.log.JudgeRecord;

/**
 * Says that an object is detached, as of the last judged commit.
 *
 * @param size of the last commit that orphaned it
 * @param top the top of that commit's orphans from which it hung
 */
public record Mark(JudgeRecord.Size size, long top) {
  /** The root reaches the object. */
  public static final Mark NONE = new Mark(new JudgeRecord.Size(0, 0, 0), 0);

  public long commit() {
    return size.commit();
  }

  public boolean isNone() {
    return commit() == 0;
  }

  /** Whether a commit at or before this TID detached the object. */
  public boolean isSetBy(long tid) {
    return !isNone() && commit() <= tid;
  }
}
