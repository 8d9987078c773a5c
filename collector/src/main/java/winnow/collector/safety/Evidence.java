package winnow.collector.safety;

import winnow.model.IdSet;

/**
 * What witnesses say about a closed set, from rows that they read afresh. Every set in it is empty
 * unless something is amiss.
 *
 * @param members how many the log has condemned and not spared
 * @param bytes the size of the bodies of those that are neither used nor reclaimed
 * @param outsiders referrers of condemned objects that were never condemned, and are not reclaimed
 * @param used the members that were used after the horizon
 * @param reclaimed the members that another sweep had reclaimed already
 * @param reached the members that a spared object refers to, unless that has been reclaimed
 */
public record Evidence(
    long members,
    long bytes,
    boolean holdsRoot,
    IdSet outsiders,
    IdSet used,
    IdSet reclaimed,
    IdSet reached) {

  static Evidence none() {
    return new Evidence(0, 0, false, new IdSet(), new IdSet(), new IdSet(), new IdSet());
  }

  /** The members that must be spared, with all that they reach. */
  public IdSet unfit() {
    IdSet unfit = used.copy();
    unfit.addAll(reclaimed);
    unfit.addAll(reached);
    return unfit;
  }

  /**
   * Takes in another witness's evidence, and uses up this object.
   *
   * @param counted whether the other speaks of members that this one has not counted
   */
  Evidence with(Evidence other, boolean counted) {
    outsiders.addAll(other.outsiders);
    used.addAll(other.used);
    reclaimed.addAll(other.reclaimed);
    reached.addAll(other.reached);
    return new Evidence(
        members + (counted ? other.members : 0),
        bytes + (counted ? other.bytes : 0),
        holdsRoot || other.holdsRoot,
        outsiders,
        used,
        reclaimed,
        reached);
  }
}
