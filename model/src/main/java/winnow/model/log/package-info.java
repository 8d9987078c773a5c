/**
 * What the log holds. {@link LogRecord} lists the kinds: an application's {@link Commit}, the
 * {@link SweepRecord}s that reclaim a set, and the {@link Notice}s that every partition gets.
 */
package winnow.model.log;
