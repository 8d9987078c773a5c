# Rotating credentials

## The problem

In 0.2.0 one file held a node key, two tokens and the authority's private key. Every node read it once. Nothing could be changed without stopping all nodes and editing it by hand.
Any store could sign a certificate for any host, which every client with `ca.pem` would believe.

## Taking the authority's key from the nodes

Nodes had it because each signed its own certificate for its own host, and `winnow credentials` does not know the hosts.

| option | verdict |
| --- | --- |
| Give nodes an intermediate authority | Changes no step for operators, and gains nothing: an intermediate signs for any host too |
| A certificate for each node | Every new node needs a signing step, and a rotation makes 1,000 different files. Without revocation lists and per-role rights it shuts nobody out |
| One certificate for all members, another for the gateways | Chosen |

The members' certificate names no real host, so nodes no longer compare a peer's certificate with the host that they dialled. That check proved little while every node could sign for every host,
and each request already says which node it is for. The gateways' certificate can only serve, and nodes demand one that can also call. The test of host names became a test that it opens no node, in either direction.

The cost: a new cluster off loopback must name its gateways. A gateway could have signed its own certificate whenever `authority.json` lay beside the secret. That would have made copying the key to nodes the easy path.

The tokens stay in the secret. A member can give any order to the ledger without one, so digests there would protect nothing.

## Three steps

Accept the new, use the new, drop the old. Reloading the file in place would avoid restarts, but open connections, pipes and feeds were admitted with the old credentials, and Raft has its own TLS.
Each would need its own way to be ended. A restart ends them all, and the rolling restart existed. Neither design was timed against the other.

Nodes report a hash of their secret, not a step's number: two copies of the folder can reach the same number with different keys.
A step writes the secret last, and the files written before it work with both secrets. A flag beside the authority's key tells "the last restart is unfinished" from "no rotation", or running the command again would start another.

## Found by reading, before any run

- A backup reads the secret once and would have lost the cluster in step 2. It now reads the file for each new connection.
- So would every application in step 3. The clients take a function for the token.
- A rolling restart that is killed just after SIGTERM leaves a node that still looks healthy, so the next run could stop a second one. It now leaves a note, and finishes that node first.

## Measured

Eight nodes on six cores that a build also used, with a ZODB application and a continuous backup: the rotation took 165 s. None of 1,054 transactions failed, the slowest took 0.74 s, and the backup was current at the end.
