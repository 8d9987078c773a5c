/**
 * The scenarios of {@code winnow bench}. {@link Scenario} lists them, and {@link Bench} has the
 * steps that they share.
 */
package winnow.testkit.bench;
