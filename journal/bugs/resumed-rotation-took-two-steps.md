# A resumed rotation took two steps

**Problem.** `rotate --step` was killed while it restarted the last node of step 2. Run again, it found no node behind, took that step for finished, and went through step 3.
The old tokens then ended before the operator had been told to hand out the new ones.

**Fix.** The nodes cannot show what the operator has been told. So the file `.stepping` stands from before a step until the command has said so. `RotationTest` now kills the command at that restart.
