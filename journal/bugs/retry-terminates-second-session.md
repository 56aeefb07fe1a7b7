# A silent retry sent a second signal

Found by a model trying other systems' bug reports.

**How it showed.** "Terminate the oldest transaction" let a waiting migration commit, which restarted the statement. It then ended the next oldest session too, and reported only that one. Under a driver's row limit of one, `pg_terminate_backend` also ended every matching session, and `pg_try_advisory_lock` kept the locks of all rows.

**Cause.** The gateway knew only results as things that cannot be taken back. And outside a block it let a limited portal run to its end, unless that wrote or drew a value.

| Way to end the retries | Fault |
| --- | --- |
| For any statement that may signal | A statement that has signalled nobody must still be retried, and dynamic SQL may do anything. |
| By a mark in the shard's answer | That answer is lost in just the faults that cause a retry. |
| Ask the sender's gateway before the signal (chosen) | One more question to the gateways for each signal from a shard. |

**Fix.** Statements that may signal are told their session's pid and the number of its attempt. Before a signal, shard 0 puts those to the gateways. The sender's gateway either rules out a replay, or has begun one and withholds its leave, so what is left of an old attempt sends nothing. A gateway that delivers a signal itself notes that directly. That was not enough for the case that was found. There the shard takes the statement back, and the session plans and sends it again within the same attempt. That path now restarts too. Signals and session-level locks now stop at a row limit, as writes do.

**Tests.** `TestASignalEndsSilentRetries`, `TestAStatementThatHasSignalledIsNotPlannedAgain` and `TestARowLimitLimitsSignalsAndSessionLocks` in `test/session`.
