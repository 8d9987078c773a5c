# Waiting replies were bounded only for each connection

**Found by.** A developer (a model), while reading the stores against the rule for memory.

**How it showed.** Not seen in a cluster. Each caller that stops reading could leave an eighth of a node's heap in replies, so eight could
fill it.

**Cause.** A turn for memory ends when the answer is encoded, and each `Outbox` counted alone.

**Fix.** All connections share a quarter of the heap. One with no large reply waiting always takes one, so frozen callers do not starve the
others.

**Test.** `HandlersTest.callersThatReadNothingCannotEachHaveTheirOwnBacklogOfReplies`.
