# A large read was refused at the moment that memory came free for it

- **Found by** reading `ReadMemory`, after an independent tester (a model) had seen many large reads all refused.
- **Cause.** A read that had waited two seconds was refused even if it fitted. So after a slow read, everyone behind it was turned away and the memory stood idle.
- **Fix.** Only a read that does not fit is refused. It costs nothing, and no other option was tried.
- **Test.** `ReadMemoryTest.aReadIsNotRefusedOnceThereIsMemoryForIt`, which failed before. The tester's flood was not run again.
