# The error for a lost body often did not name it

**Found by** an independent tester (a model).

**How it showed.** Some reads of it failed with a bare timeout, without the object and version that the runbook needs. `relink` under such a parent ended with "no memory for more large reads".

**Cause.** The gateway took the store's refusal for a passing failure, and asked the copies in turn for 5 s. The last attempt's timeout could hide the reason, and the client's repeats queued behind the first.

**Fix.** A store answers `Lost` for a body that it knows to be damaged in every copy, and the gateway passes that on at once. Keeping the first failure's message would have left the 5 s of repeats.

**Test.** `TransferStoriesTest.aReadOfALostBodyNamesItWithoutWaitingForAnotherCopy`.
