# A trigger was blamed for another transaction's savepoint

**How it showed.** Beside eight busy loops, `TestTransactionsOnTheirOwnRowsNeverRestart` failed once. A long transaction's `UPDATE` with a trigger got 40001, "lacks what the last holder of a lock has committed". A pause of 50 ms in each examination brought that to 3 of 7 runs.

**Cause.** PostgreSQL does not say whose a subtransaction is until the commit. Any code was taken to have handlers, so every unsigned subtransaction that had ended during the statement counted as its own. Here those were of DDL, which changes Sluice's own tables under a savepoint. Any savepoint at `READ COMMITTED` does the same. A slow machine widens the window.

**Wrong guesses.** The examination's limit of 5 s, and an abort that was not yet flushed. Printing the rows that were blamed showed the files of Sluice's catalog.

**Options.** Passing over those tables mends only DDL. Signing every savepoint costs a statement each, and misses others' handlers.

**Fix.** The planner marks a statement as `Flat` if all its code is known and has no handler. Only its transaction's own xids count then. The mark is the exception, so whatever lacks it is examined as before.

**What is left.** Code that has a handler, or calls the gateway, can still be blamed so.

**Test.** `TestATriggerIsNotBlamedForAnothersSubtransaction` in `test/transactions`.
