/**
 * The folder that {@code winnow backup} writes: its catalog, and its checksummed files.
 *
 * <p>The catalog is kept twice, and is replaced only after the files that it lists are durable. A
 * stretch is a folder that begins with all objects at a TID, or with those written during a gap,
 * and goes on with files of the log. Each frame's checksum also covers its file's path and its own
 * place.
 */
package winnow.backup.folder;
