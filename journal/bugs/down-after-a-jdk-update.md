# After a JDK update, `down` stopped nothing and exited 0

- **Found by** an independent tester (a model).
- **How it showed.** `down` said "Stopped 0 nodes" while all ran, and `up` took its own gateway for a stranger on the port.
- **Cause.** Nodes were found by `/bin/java` followed by their marker. Once the file is replaced, Linux shows `/bin/java (deleted)`.
- **Fix.** Only the arguments are matched.
- **Test.** `RunningNodeTest`.
