# A JSON read of long ids was refused far below the limit

**Found by** an independent tester (a model).

**How it showed.** With ids of 19 digits, as after a restore, a read of 76 MiB of references was `TOO_LARGE` on a gateway that promises 128 MiB.

**Cause.** The gateway held the whole text, at 22 bytes for a reference that the limit counts as 8.

**Fix.** A read whose text is far longer than its message is sent in pieces, as fast as the client takes them, and is charged for the message.

**Other options.** Charging less for the whole text would hide 352 MiB from the budget of a heap of 819. A wrong guess was that gRPC had the same flaw: its references are `fixed64`.

**Cost.** Each such reply has a virtual thread. The server no longer gathers any reply of `/v1/read` into one write; the effect on small JSON reads was not measured.

**Tests.** `LargeRepliesTest.aReadOfLongIdsFitsAsJsonWhereItsEightBytesEachDo`. `LimitsTest.aJsonReplyIsChargedForItsText` demanded the refusal;
`aJsonReplyIsChargedForWhatItHolds` replaces it, and demands one for each way of holding a reply.
