/**
 * What {@code winnow backup} writes, in a folder or a bucket: a catalog, and the files that it
 * lists. No file changes once it is written. {@link BackupFiles} has the layout of each.
 *
 * <pre>
 * catalog                                  only says which format this is
 * contents/GENERATION, GENERATION-copy     the catalog; the highest number counts
 * 000001-base-KEY/                         a stretch
 *   scan/objects-PARTITION/FIRST-ID        all objects at a TID, or those written during a gap
 *   scan/reclaimed-KEY/NUMBER              all reclaimed ids
 *   log/NUMBER-KEY/NUMBER                  about ten minutes of commits, in a part for each step
 *   lost-bodies/KEY/NUMBER                 bodies that the database has lost
 * </pre>
 *
 * Each of the last four is a {@link BackupFile} in parts, with an {@code index} of them. A key is
 * random, so that an attempt which failed never takes a name that the next one needs. The catalog
 * lists a file only once that is durable.
 *
 * <p>{@link OldFile} reads the files of 0.4.0 and earlier releases.
 */
package winnow.backup.folder;
