# One impatient client starved the patient ones

**Found by** a model testing the fix for clients that give up. No release has it.

**How it showed.** One client with a timeout of 100 ms gave a closed loop of 200 sessions 441 timeouts in 15 s.

**Cause.** Any one waiter that gave up had the newest served first.

**Fix.** That now takes a fifth as many as are served. A waiter does not count if another has waited twice as long.

**Test.** `TestOneImpatientClientChangesNobodysTurn` in `internal/gateway/admit`.
