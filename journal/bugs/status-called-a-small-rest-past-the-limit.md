# The status called 407 objects past a limit of 61,250

- **Found by** reading the output of a failed `ReleaseTest`.
- **Cause.** A question outlasts a partial relink, and a rebuild asks about orphans whose detach nobody has counted. The status gave the count of what was left, and said that this was past the limit.
- **Fix.** If that count is within the limit, it says that the objects may be part of a detach that is past it.
- **Test.** `SweepQuestionStoriesTest.aRefusalMayRelinkOneTopAfterAnother` checks both sentences, and failed without the fix.
