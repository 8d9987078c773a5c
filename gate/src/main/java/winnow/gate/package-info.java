/**
 * The gate through which every deletion passes. A database embeds it: each of its copies follows
 * the {@link winnow.gate.OpenSets} in the log, and its leader admits sweeps' steps through a {@link
 * winnow.gate.SweepGate}.
 */
package winnow.gate;
