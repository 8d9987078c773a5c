/** The folder that {@code winnow backup} writes: its catalog, and its checksummed files. */
package winnow.backup.folder;
