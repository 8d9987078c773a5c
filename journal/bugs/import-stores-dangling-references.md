# An import stored dangling references

**Found by** a model, by reading the code.

**How it showed.** An export with a right digest, or a backup, was loaded though it referred to objects that it lacked. The Java `Import` checked nothing.

**Cause.** That was [a choice](../import-safety.md): a database that has lost an object needs its backup most.

**Fix.** Before any import ends, `Loading.finish` reads the ids and references back from the stores, and refuses if one would dangle. It also checks the root, the next id and the reclaimed ids. `import` and `restore` refuse earlier, with the cluster untouched. With `--missing-as-lost`, each missing id becomes an object whose [body is lost](lost-body-was-restored-as-empty.md), so such a database still comes back with every reference.

**Other options.** Dropping the references shifts the others in their lists, and hides the loss. Bitmaps in `Import` would not see what other processes have sent.

**Cost.** One more pass over the stores' headers, and two bitmaps of the ids. Its time was not measured. With the option, a reclaimed id that is referred to is an object again.

**Tests.** `TransferStoriesTest.anImportIsNotFinishedWhileAReferenceWouldDangle`, `ImportFileTest.anExportWithADanglingReferenceIsRefusedThoughItsDigestIsRight`, `DanglingReferenceTest`. The new check showed that one older story gave nine of its objects as reclaimed too; its reclaimed ids were moved.
