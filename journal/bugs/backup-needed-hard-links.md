# A backup's folder needed hard links

- **Found by** the author of format 5. Where `link` is refused, as on exFAT and many FUSE mounts, the first write failed with "Operation not permitted". 0.4.0 needed no links.
- **Fix.** If the disk says that it has none, `FolderStorage` renames the file under a lock. 0.4.0 relied on locks too.
- **Not chosen.** With the lock on every disk, a mount whose locks are local would let two assistants replace each other's part. `RENAME_NOREPLACE` needs support from each file system, as links do.
- **Left.** An assistant that freezes during the rename holds up a backup that wants the same name.
- **Tests.** `FolderStorageTest`. A backup and an assistant also ran with a preloaded `link` that always fails. No real exFAT disk was tried.
