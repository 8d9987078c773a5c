/** The files that hold the bodies, and the maps from addresses to places in them. */
package winnow.store.segments;
