/**
 * Drives real clusters through the public API. {@code bench} has the scenarios and {@code chaos}
 * the fault runs. {@code graph} builds the objects and knows what they must read as, {@code
 * editorial} is the everyday load, and {@code measure} takes the figures.
 */
package winnow.testkit;
