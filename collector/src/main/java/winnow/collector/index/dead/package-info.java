/** The rows of reclaimed objects, from their release until their space is given back. */
package winnow.collector.index.dead;
