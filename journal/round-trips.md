# Reads and creates in fewer round trips

**The problem.** A read and its commit took eight round trips, where PostgreSQL takes three. Two are the client's and one is the log's. The other five were in a row:
gateway to leader, leader to followers, gateway to stores; then gateway to stores for the new ids, and gateway to leader.

## What each change gains

In the simulator, a transaction reads two of 5,000 objects, with uneven keys, and commits both and a new one. Round trips are its time with each of these calls held for 30 ms, divided by that.
Calls are those between nodes for reads and commits, without the log's. Each change was switched on in a copy of the code.

| | round trips | calls, one caller | calls, 64 callers on one loop |
| --- | --- | --- | --- |
| before | 5.1 | 6.8 | 4.2 |
| the leader validates creates | 4.1 | 5.8 | 3.2 |
| the gateway asks for the terms | 4.1 | 5.8 | 4.2 |
| the stores are asked early | 4.1 | 6.8 | 4.2 |
| all three | 2.1 | 4.8 | 3.1 |

So under load only the first saves calls, and the others save waiting. CPU on real processes was not measured: the machine's load average was 50 to 200.

## Choices

- **Unused ids are a ring of 8 million bits.** A trial kept a set of all ids given and not written, which grows without bound if clients drop their ids.
- **A new leader knows no older id**, and clients hold blocks of those. In the trial each such create was proposed in vain first. Now the leader's refusal says where its knowledge starts, so each loop wastes only its first attempts.
- **An early answer carries the copy's position.** The trial made the copy wait for a guessed position, and threw the whole answer away if one object had changed. Now each object is kept or read again by itself.
  Only 256 KiB are read early, since they may be wasted.
- **The gateway asks just enough followers.** Asking all would double those calls, and every loop of every gateway makes them, up to 1,000 times a second; the leader's own rounds were shared by all.
  If one is 5 ms later than the leader, the leader is asked to make the proof, the first proof counts, and the next read asks another follower. The 5 ms decide only who proves.

The mutants are in `OneTripMutants`. Three rules have none: that the leader checks its own vote, that it is not counted twice, and that early answers of another term are dropped.
