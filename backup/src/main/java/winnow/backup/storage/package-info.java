/**
 * The places that keep a backup: a folder, or an S3 bucket. Start at {@link Storage}. Nothing here
 * knows what the files mean.
 */
package winnow.backup.storage;
