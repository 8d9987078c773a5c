# A full disk is `UNAVAILABLE`

**First choice, wrong.** A full disk had an error of its own, `NO_SPACE`, so that clients would fail at once instead of
retrying. The interface promises that after any error but `UNAVAILABLE` nothing was stored. We saw that a late copy of a
refused proposal could slip in when space came back, and made the leader demand a new validation then. We thought that
the remaining gap was too small to matter.

**How we knew.** The simulator failed 3 of its first 85,000 seeds. A request was sent twice. One copy was told `NO_SPACE`;
the other, still alive in a gateway, validated again and committed, because space had come back or a new leader had not
yet heard of the full disk. A stale version or a reclaimed id stays so, which makes those refusals final. A full disk does
not.

| option | verdict |
| --- | --- |
| Say in the manual that `NO_SPACE` speaks for one sending only | It weakens a promise for every client that is not ours |
| Record each refusal in the log | It writes to the disk that is full, and a resend after space returns could never succeed |
| Answer `UNAVAILABLE`, with a message that names the node | Chosen. It is always true |

**The price.** The Java client now retries until its timeout before it reports the full disk.

Two rules of the first choice outlived it: a new validation when space returns, and a wait for other copies of the request
before the refusal. Both only served to make the refusal final, which `UNAVAILABLE` never is, so they are gone.
