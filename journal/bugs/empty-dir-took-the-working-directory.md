# An empty `dir` made the working directory the node's folder

**Found by** an independent tester (a model).

**How it showed.** With `dir =` a store started in the working directory and set it to mode 700, even if the start was then refused. `~/store`, and a path in curly quotes, became folders below it.

**Cause.** Any text was taken as a path. The folder was made private, and got a lock file, before it was checked. It was also labelled before the ports were tried, so a node that
was then given another port, and so another default name, no longer fitted its folder.

**Fix.** `GivenPaths` refuses a path that is empty or begins with `~`, `$` or a quotation mark, in `dir`, `secret`, `log` and every path of the command line. `NodeFolder.claim` checks
the folder and the ports before it changes anything.

**Other options.** Refusing all relative paths in a settings file would stop nodes that run soundly today. Expanding `~` would start, empty, a node whose data is in `./~`.

**Cost.** A node that does run in such a folder must now name it with `./` in front, as the refusal says.

**Still so.** A store whose file system cannot punch holes is refused only after its folder is labelled, since the probe needs that folder.

**Tests.** `NodeSettingsTest.aWrongSettingIsRefusedWithItsCause`, `NodeFolderTest`, `PathOptionsTest`.
