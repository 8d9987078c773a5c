# Two billion objects on 64 machines

## The question

Nothing has run on data that is much larger than memory, and one machine cannot hold two billion objects in three copies. Do the import, the bootstrap and the audit
take ten times as long as with 200 million, or does something grow faster? Does a 50M burst cost the same in a graph ten times as large, as "work follows the garbage" says?
What do a reboot and a lost machine cost the editors when each machine holds 94 million objects?
