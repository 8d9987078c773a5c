# A forced recovery could count on a store that the kept log was about to be cut above

- **Found by** a model, reading the code.
- **Cause.** `Losses` asked the surviving member whether it could still feed a store. It could, until it led and applied a `Cut` in its log's last second. The partition would then have had no store that could go on.
- **Fix.** The member also tells the newest cut after its saved state. A copy below it does not count, so the command refuses until that copy has caught up.
- **Cost.** One more call.
- **Test.** `UnappliedCutTest`, on a real log with a scripted store. It was not staged on whole processes.
