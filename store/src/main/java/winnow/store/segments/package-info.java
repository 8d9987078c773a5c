/**
 * The files that hold the bodies, and the maps from addresses to places in them.
 *
 * <p>Bodies are fsynced before the rows that name them, and keep their addresses when they move. A
 * store refuses to start if its segments have other hard links, since a hole punched in one would
 * be a hole in both.
 */
package winnow.store.segments;
