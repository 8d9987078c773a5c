# Two drains never ended

**Found by.** An independent tester (a model).

**How it showed.** Two full stores were drained, and one of them could not copy. Both drains stopped after a few partitions, and commits stayed refused.

**Cause.** A partition moved one copy at a time. If the sound store was chosen to leave first, the move waited for the other to catch up. Two such moves
used up a newcomer's room, and the planner went on choosing that newcomer.

**Fix.** Both replacements are added, and nothing waits for a holder that is leaving. Only a copy that is still being made takes up room, and a repair
passes over nodes that have none.

**Options and costs.** Letting the holder that is behind leave first would have kept the exception that [the new rule](../placement.md#one-rule-for-giving-up-a-copy) removes.
A repair may choose a fuller node, which a later move evens out.

**Test.** `PlacementEndsTest.twoDrainsEndThoughOneOfTheNodesNeverCatchesUp`.
