# `status | head` said that it may have acted

- **Found by** an independent tester (a model).
- **Cause.** A command whose output is lost fails, and every command gave the same warning.
- **Fix.** A command that changes nothing implements `Reading`. It says only that the output was lost, and into a pipe it says nothing. The exit code is still 1. A new command is taken to act unless it says otherwise. `audit` keeps the warning, since a finding pauses reclaiming.
- **Not chosen.** Java tells a closed pipe from a full disk only by a message in the system's language, so we ask what standard output is instead.
- **Test.** `LostOutputTest`.
