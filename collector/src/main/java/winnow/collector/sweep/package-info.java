/**
 * Turns due candidates into Execute records. The {@link Sweeper} schedules, a {@link Sweep} is one
 * attempt, and {@link Reclamation} takes its set through condemn, seal and execute.
 *
 * <p>A quick sweep is bounded, and holds rows. What it cannot finish goes to a thorough sweep,
 * which is paced and holds bitmaps. An early sweep condemns a large detach inside its window, and
 * settles no candidate. An orphan never waits for a set that falls due after it. Whatever is
 * unknown means that the object is kept and tried again.
 */
package winnow.collector.sweep;
