# One object that edits had grown blocked every import

- **Found by** an independent tester (a model).
- **How it showed.** Edits added 300,000 references to a folder with a body of 30 MiB. `export` and `salvage` exited 0, and `import` refused both files. `restore-subtree` failed with `TOO_LARGE`.
- **Cause.** An edit counts the body and the references that it adds, so an object can reach 32 MiB and a million references. Both tools assumed that every object fits into one commit.
- **Fix.** In an export, the body and the list are limited apart. The file is unchanged, so those of 0.3.0 import too.
  If the database refuses an object as too large, `restore-subtree` writes its body with the list up to the last repeated reference, and adds the rest by edits. That start always fits, because no edit repeats a reference.

| option | why not |
| --- | --- |
| Refuse the edit that passes 32 MiB | The objects and exports that exist would stay stuck, and working programs would break |
| The same limits for files made by hand | They could hold lists with repeats that no commits can make, and so no `restore-subtree` |
| Compute whether the object fits | The limit depends on the nodes' memory, which only the database knows |

- **Cost.** Such an object is sent once in vain, and each edit of it carries its body through the log.
- **Test.** `CarriedStatesTest` makes a state by random writes, prepares, edits, undos and relinks, with objects at each limit of one object, and takes it out in five ways. Four failed before. It has no transaction in parts, and no node with little memory.
