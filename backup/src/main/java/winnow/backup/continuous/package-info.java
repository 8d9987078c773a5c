/**
 * Taking a continuous backup ({@link Backup}), restoring from one ({@link Restore}), and keeping a
 * standby up to date with one ({@link Follower}).
 *
 * <p>Nothing counts as covered, and nothing is deleted, on the catalog's word alone. A folder's
 * file is read back before it gets its name, a bucket checks each upload, and the base that becomes
 * the oldest is read back before older ones go. A backup takes no hold, so it never delays
 * reclaiming or erasure.
 */
package winnow.backup.continuous;
