/**
 * Judges a run from the outside, by brute force: the {@link Oracle} reads the log, and {@link
 * Answers} checks what clients are told.
 */
package winnow.simulator.oracle;
