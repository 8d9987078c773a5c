# A late heartbeat made a running node look silent

- **Found by** the simulator, seed 2484.
- **How it showed.** A leader lengthened leases for lack of a gateway, while one was reporting to it.
- **Cause.** A node's starts have random names, so the leader takes the one that it hears second for the later. A new leader heard the restarted gateway, and then a heartbeat of its last start, which a relay had held.
  It ignored the running one for 2 s, and could then mark it as down.
- **Fix.** Any heartbeat that is new for its start is a sign of life. Which start's figures count is decided as before. A copy of a heartbeat that was heard before no longer brings a dead start back.
- **Options.** Ordering the starts needs a counter on a disk that may be emptied, or a clock.
- **Tests.** `NodeReportsTest`, whose two tests fail without the fix.
- **Wrong guess.** That the oracle and the leader date a heartbeat differently. They do not. In the five other seeds with this symptom, [the oracle was wrong](../simulated-upgrades-and-losses.md#what-they-show).
