# What an import proves before it loads

## The problem

An import trusted its file too far, in four ways. A converter that missed one reference passed the check, and all below that reference
went a window later. A flipped digit in JSON Lines passed too. A file that changed between the check and the load was noticed only at its
end, by when the stores held the changed body, and a second run passed over it. And a restore handed out the ids that the old cluster had
handed out after the export.

## Counting what the root does not reach

| option | for | against |
| --- | --- | --- |
| Ask the collector after the load | No new graph code | `--check` has no cluster, and the answer comes only after the index is built |
| The graph in the heap | Simplest | Tens of bytes an object, so a restore that worked with two bitmaps could run out of memory |
| Read the file again for each level | No space | One reading for each link of a chain |
| **References in a mapped scratch file** | The heap stays at bitmaps; one reading | Needs 40 bytes an object and 8 a reference in the temporary folder |

Only the last was built. Checking 2M objects of 200 bytes with shuffled ids, on six busy cores, took 5.3 and 6.1 s before and 7.9 and
8.6 s after, the digest included.

"Objects with no referrer" is the wrong definition of a top: a subtree with parent pointers has none. Two traversals find tops in any graph.
The first starts from each object that is still unvisited. No start can lie below an earlier one, so a second, from the last start to the
first, leaves exactly one start in each part that nothing else leads to.

## The digest

A hash of the file's bytes would refuse a file whose line ends were converted, and would put the export's sixteen readers behind one
hasher. A sum of the records' hashes has neither fault, and is the same in both forms. It guards against accidents, not forgery. In
the binary form it also covers what the frames' checksums cannot: a whole frame of reclaimed ids that is missing.

A valid digest shows that the file is what the database held. At first such a file was therefore loaded even if it had dangling references:
a database that has lost an object is the one whose backup is most needed. It now [needs an option](bugs/import-stores-dangling-references.md), which stores none.

## A file that changes

Making the stores overwrite what they hold would mend the second run, at the cost of comparing every body. Instead the check keeps
8 bytes of hash for each chunk, and the load sends no record of a chunk that differs. The stores never see an unchecked byte.

## Ids after a restore

A forced recovery skips 2^40 ids. That alone would give two restores of one file the same ids, so a restore also skips one id for each
microsecond since the export. This assumes that a cluster hands out under a million ids a second on average.

Any single limit on ids refuses the export of a database that was imported just under it. So there are three, 2^60 apart: for
plain files, for exports without a digest, and for those with one.
