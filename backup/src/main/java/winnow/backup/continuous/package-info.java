/** Taking a continuous backup ({@link Backup}), and restoring from one ({@link Restore}). */
package winnow.backup.continuous;
