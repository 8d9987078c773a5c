/**
 * Judges the record of a fault run, knowing only the public interface. {@link Promise} lists what
 * is checked. Start at {@link Checker}.
 */
package winnow.testkit.chaos.check;
