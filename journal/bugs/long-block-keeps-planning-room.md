# Planning a long block heeds no timeout

Found by a model that tested clients at ten times their usual size. 0.6.0 has it too.

**How it showed.** A `DO` block of 24,000 inserts into a distributed table was still being planned after 130 s, under a `statement_timeout` of 5 s. It kept the room for long texts, so another client's long statement got 53200.

**Cause.** Part of the time was [square](long-procedure-stops-gateways.md). The rest is parsing, which took no context: twice as written, once for its sites, once without its calls, and once with them, when it is ten times as long.

A profile showed a second bug, since 8,000 inserts took less time than 2,000. A body with calls that passed 4 MiB was not read, and silently went without its guards. Its handlers could then catch a disk's errors, and its `INTO` could read a shard's clock.

**Fix.**

- `routine.Header.Done` ends the reading between statements. What has been read so far counts as unreadable, and the planner drops it for the context's error.
- A call that assigns nothing needs no guard. A placeholder stands for it while the body is searched for guards. Stored functions gain from that too.
- If the rest is still too long, which takes thousands of calls with `INTO`, the code gets 0A000 before it runs.
- The planner reads a block once for its names and its reach. A block that stays on shard 0 or has DDL is read once more when it runs, where it was read seven to eleven times.

Answering the client from a timer, and leaving the planner to finish, would have kept the room taken.

| Processor seconds of the gateway | Before | After |
| --- | --- | --- |
| A block of 10 inserts that call | 0.02 | 0.02 |
| One of 2,000, planned and run | 6.3 | 3.5 |
| One of 2,000 on a plain table | 1.6 | 0.4 |
| Creating a procedure of 2,000 that call | 7.0 | 1.5 |

These are single runs on a crowded machine, with an unoptimized parser.

**Left.** One pass of PL/pgSQL's own parser cannot be interrupted, nor can that reading at run time. New functions are part of `new-code-stalls-gateways`.

**Tests.** `TestPlanningABlockEndsWithItsContext` and `TestALongBlockKeepsItsGuardsOrIsRefused`.
