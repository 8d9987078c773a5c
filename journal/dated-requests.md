# Dated requests

The ledger remembers a request id for ten minutes, and a backup has none. So an unknown id is new only if the request says that it is younger than what the ledger remembers. Its date is the newest commit's TID before its first attempt.

| decision | why | rejected |
| --- | --- | --- |
| "Not known" is `UNAVAILABLE` with the field `forgotten` | Released programs take every other error for "nothing was stored". They repeat this one until their timeout, and then report the truth | A new error |
| The date may be a prefix of the request id | The id is all that an application keeps, logs or hands to another process. The clients' tables of open outcomes could go | `after` in `finish`, `abort` and `stage` |
| A client dates only the ids that it makes | For another's id it cannot know whether this is the first attempt | Dating every call, which made an edit twice from a second process |
| A refusal or abort is forgotten only with a later commit | Until then, its late copy has the same date as a new request | Dating by the log's position, which released clients do not send |
| After 10,000 overdue ids, the leader logs a commit that writes nothing | It bounds that memory in a database that only refuses | |
| An abort in doubt is an `Aborted` record with a reserved content hash | Its repeats must stay in doubt, and members of 0.3.0 derive the same state from it | A new record |
| An undated `abort` is certain if the leader has just been given a date for that id, which a gateway can [work out](bugs/late-repeat-was-taken-for-new.md#requests-without-a-date) | The ZODB storage of 0.3.0 aborts each refused vote | |

Until an upgrade is finalized, only proposals have a field for the date. A gateway sends it in a call of its own before any other step that needs it.
