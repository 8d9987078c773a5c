# The error for a lost body often did not name it

**Found by** an independent tester (a model).

**How it showed.** Some reads of it failed with a bare timeout, without the object and version that the runbook needs. `relink` under such a parent ended with "no memory for more large reads".

**Cause.** The gateway took the store's refusal for a passing failure, and asked the copies in turn for 5 s. The last attempt's timeout could hide the reason, and the client's repeats queued behind the first.

**Fix.** A store answers `Lost` when every copy has just told it that the body is damaged, and the gateway passes that on at once. Keeping the first failure's message would have left the 5 s of repeats.

The first fix answered `Lost` from the copy's saved mark. An independent tester (a model) saw, by reading, that a copy which had given up on a dead peer would then end the read
although that peer was back with a sound body, and only cut off from this copy. So while any peer is silent, the gateway asks the copies in turn, and that takes the 5 s again.

**Tests.** `TransferStoriesTest.aReadOfALostBodyNamesItWithoutWaitingForAnotherCopy`, `RepairTest.aCopyThatHasGivenABodyUpLeavesTheReadToOthersWhileAPeerIsSilent`.
