# Two tests raced with what they tested

**Found by** CI, on a commit whose earlier whole run had passed.

**`aFloodClosesNoConnectionOfItsOwnHost`** is expected to fail, and passed once. It waited until one connection of the flood was closed, and then used its own. Each connection is closed by its own thread, so its own could still be open. It now waits for all 80 that make way.

**`approvalsCountWhatGoesAndASubfolderOutlivesItsParent`** failed, and its output was not kept. It passed 42 times in a row on crowded cores, so the cause is read, not shown.
The test shortens the window to a second and opens the dialog at once. If the window ends while the dialog is open, the page rightly asks again. The test then took the plan's words "approved too" for the outcome "approved". That needs a fast machine, which the repeats did not have.
It now waits for the windows' end, and for the whole sentence.
