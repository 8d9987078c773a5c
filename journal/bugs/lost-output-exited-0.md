# A command whose output could not be written exited 0

- **Found by** an independent tester (a model), from a public report about another system.
- **How it showed.** `audit --json >/dev/full` succeeded, so a script would keep an empty report.
- **Cause.** A `PrintStream` swallows errors, and nothing asked it.
- **Fix.** `Main` asks once, for every command, and exits 1.
- **Test.** `ReleaseTest.aCommandWhoseOutputIsLostFails`.
