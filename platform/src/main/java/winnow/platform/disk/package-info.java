/** A node's folder: tables in RocksDB, and files with holes. Start at {@link FolderDisk}. */
package winnow.platform.disk;
