/**
 * Turns due candidates into Execute records. The {@link Sweeper} schedules, a {@link Sweep} is one
 * attempt, and {@link Reclamation} takes its set through condemn, seal and execute.
 */
package winnow.collector.sweep;
