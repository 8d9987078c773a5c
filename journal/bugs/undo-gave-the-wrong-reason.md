# An undo was told that it would detach an object, though another commit had overtaken it

- **Found by** the simulator, in seed 579.
- **How it showed.** A commit rewrote the undo's object during the call. The undo was rightly refused, but named an object that it would not have detached.
- **Cause.** The check mixed the references that the undo would change with a graph in which they had changed again.
- **Fix.** Before it passes on the check's refusal, `WholeUndo` looks at the versions again.
- **Test.** `LaterWorkStoriesTest.aWriteDuringTheCheckIsGivenAsTheReason`, which failed before.
