/**
 * The check that stands between a search and a deletion. {@link SafetyRule} is the whole rule; the
 * rest gathers its {@link Evidence}, from rows that are read afresh.
 */
package winnow.collector.safety;
