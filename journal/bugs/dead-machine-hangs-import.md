# Silence hung or ended an import

**Found by** a model testing the import and the feed.

**How it showed.** After its machine died, the same command hung without a word. An old server that was paused for 70 s ended the following (minute-away-ends-following).

**Cause.** The dead session kept its lock for hours, and a silent stream did not count as a server being away.

**Fix.** Sessions on the old server have keepalives, a command says whom it waits for, and a silent stream is tried again.

**Cost.** None.

**Test.** `TestACommandSaysWhomItWaitsFor` in `test/movein` shows the message. The timeouts take minutes, and were checked by their scripts only.
