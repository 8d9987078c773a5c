# A quick sweep over many wide objects timed out for ever

**Found by** an independent tester (a model). 256 dead manifests each listed 150,000 files. The sweep failed every 8 s, and an unrelated orphan of its job stayed too.

**Cause.** A request was bounded in rows, and read every reference of at least 256 of them within a timeout of 2 s.

**Fix.** A request also stops after 524,288 references of wide rows, and returns the ids that it did not get to. A quick sweep that sees this has outgrown its bounds, and is split.
Making a job thorough after some failures would only have moved the limit to 30 s, and would have slowed every job after an outage.

**Test.** `ProgressTest.noRequestReadsTheReferencesOfManyWideRows`. Virtual time has no CPU, so it checks the bound and not the timeout.
