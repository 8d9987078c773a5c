/**
 * Runs the real roles in a seeded world. {@link Simulation} is one run: a {@code cluster} under a
 * {@code workload} and each kind of {@code fault}, with {@code quorum} in place of Raft and the
 * {@code oracle} as its judge.
 */
package winnow.simulator;
