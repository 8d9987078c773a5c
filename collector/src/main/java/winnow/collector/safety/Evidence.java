package winnow.collector.safety;

import winnow.model.IdSet;

/**
 * What the partitions say about a condemned set, from rows that they read afresh.
 *
 * @param referrers every referrer of every condemned object that was unused when it was read
 * @param used the condemned objects that were used after the horizon, up to the seal
 * @param reclaimed the condemned objects that another sweep had reclaimed already
 * @param goneReferrers referrers outside the set that were reclaimed by the time of the seal
 * @param miscounted the partitions whose share of the set in the log is not the one that was
 *     examined
 * @param spared the objects that were taken out of the set again
 * @param referentsOfSpared all that those of them that are not reclaimed refer to
 */
public record Evidence(
    IdSet referrers,
    IdSet used,
    IdSet reclaimed,
    IdSet goneReferrers,
    IdSet miscounted,
    IdSet spared,
    IdSet referentsOfSpared) {

  static Evidence none() {
    return new Evidence(
        new IdSet(), new IdSet(), new IdSet(), new IdSet(), new IdSet(), new IdSet(), new IdSet());
  }

  /** The referrers that are not members, never were, and are not known to be reclaimed. */
  IdSet outsiders(IdSet members) {
    return referrers.without(members).without(spared).without(goneReferrers);
  }
}
