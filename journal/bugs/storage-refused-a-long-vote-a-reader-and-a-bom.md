# The storage refused a long vote, a reader's token and a byte order mark

**Found by** independent testers (models).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A vote of over 60 s failed with "an object stayed locked", on a conflict that it had resolved | The deadline for waiting on locks ran while the parts were sent, and the loop took merged objects for blocked ones | A try that holds the locks and has merged is always followed by another. The second vote of a transaction in two databases uses the same loop | `test_a_vote_that_outlasts_the_timeout_keeps_the_conflict_that_it_resolved` |
| A `reader` token could open neither a migrated site nor a historical connection | The storage asks `declare` when bodies came to hold ids, and that call needed an application's token | A reader may ask, and still may not declare | `test_a_readers_token_reads_the_past_and_declares_nothing` |
| A `token-file` with a byte order mark was refused, and no file was named | `read_text().strip()`, in three places | One function reads all three, and names a file that holds anything else | `test_a_token_file_may_have_a_byte_order_mark` |

Starting the vote's deadline after the parts are sent was the first idea. It fails as soon as a wait for a lock runs out, because the parts are then sent again.
A new field in the status could have served the reader, but every existing storage would have stayed refused.
