# COMMIT failed with 57014, and had committed

**Found by** a model testing the core, with 24 clients whose `statement_timeout` was about as long as a commit. It needs no fault.

**How it showed.** About 25 of 59,000 commits that timed out were stored, and their ids read `committed`. A client that runs such a transaction again pays twice. An idle gateway has one thread, and never showed it.

**Cause.** The session asked the attempt whether the commit could still be recalled, let go of its lock, and recalled it a moment later. The last vote could arrive in between, and the home was then told to commit. `Txn.Commit` returned the timeout all the same, since an attempt raises doubts only about a commit that its caller has not asked for.

**Fix.** The question and the recall are one step. And `Txn.Commit` now reports success whenever the commit has succeeded, whatever ended its wait, since a failure to buffer rows leaves by the same way.

**Cost.** None.

**Tests.** `TestACommitThatMayBeFailedIsNeverSentToItsHome` and `TestAnAbortThatComesTooLateLeavesTheCommitKnown` in `gateway/txn/attempt` force the order. The simulation cancels commits too, but its session aborts in the same step.
