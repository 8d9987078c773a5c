/**
 * What a run does to its cluster. {@link Fault} lists the kinds, and the {@link Nemesis} brings
 * them on and ends them.
 */
package winnow.simulator.fault;
