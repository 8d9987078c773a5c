# Whom a request is for

## The problem

Nodes trusted whatever answered at an address with the right secret. A ledger member that was restarted with a list of one elected
itself, and the gateway used both leaders. With an empty folder it founded a new database, and every sound node stopped on its word.
Another database's store answered reads, and a copy of a folder took over its node's name.

## Options

| option | verdict |
| --- | --- |
| Name the database in the handshake | A node learns its database over connections that are already open, so they would have to be dropped then. The simulator has no handshake, and would not run the check |
| Believe a leader only when a majority agrees | Covers the ledger alone, and adds a round to each change of leader |
| **An envelope on each request** | Chosen. One class, `Addressing`, serves the sockets and the simulator. It adds a few numbers and a name to each request; we did not measure that cost |

The envelope carries the length of the caller's list of members. That isolates the member that believes it is alone, and with three
or more in its list no member can elect itself or found a database. Only a node that has no database yet needs a majority.

Nodes used to stop when the ledger had another database. They now refuse it and go on, since stopping is itself a way for one
member to take a cluster down. The names of ledger members are not checked: a renamed member would be refused until a new topology
said so, and that topology may need its vote.

Raft's own port has no envelope, and two databases that share a secret have the same group id there. The id names a folder and is
needed before the database exists, so appends and votes carry the database in a header field that Ratis uses only for clients.

A member with an empty folder has no database to put in an envelope, so another database's leader could vouch for it, or lend it a log to compare, by standing at an address in its list.
On that leader's terms it then helped elect a member of its own ledger, which might have lacked commits. Now each answer names its database. A leader is trusted only if a majority
share its database, and where the answers name two, only the majority's count. The member joins that database before it is admitted, so Raft's port refuses the other from then on.
The price is that an empty member must reach a majority, and not just the leader. A database that is so new that its members have not applied its first record cannot be told from any other.

## Epochs

A forced recovery fenced at one above the terms that it heard. A member that was switched off could be further on, and its log then
won the next comparison. We could have added an epoch to every comparison of logs, inside Ratis's votes too. Instead terms jump to
the epoch's TID, about 1.8 × 10^15, and Raft's own order does the work.

A store cannot tell from its position alone why the log has passed it by. So the topology lists gaps in the TIDs: each forced
recovery, and the last 32 other gaps of over 5 s. A store inside a forced gap is replaced, and one inside any other keeps its data.
The list also works once the log has been cut past the gap, where a feed would only say that the store is behind. The store waits
and does not exit: its topology may merely be late, and a node that is down has its copies replaced after five minutes.

The topology that records the gap is newer than any of the lost log, which also cures nodes that had kept one of those.
