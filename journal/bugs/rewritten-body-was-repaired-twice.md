# A body that had just been mended was repaired again

- **Found by** the whole suite, after other changes had moved a story's timing.
- **How it showed.** Two damaged bodies gave three repairs. The false count also let the mutant `kept_is_repaired` pass its story.
- **Cause.** The full check read a body while the spot check was mending it. It got the old bytes, and listed the body as damaged after the repair had taken it off the list.
- **Fix.** A read that a repair has overtaken is made once more. Repeating it until no repair overtakes it could starve a store with much damage.
- **Test.** `UndoStoriesTest.aKeptBodyThatIsDamagedIsRepaired` failed before. It also looks for both bodies on the disk.
