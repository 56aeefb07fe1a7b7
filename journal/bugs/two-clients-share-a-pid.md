# Two clients had one pid

Found by two models, one testing drivers and one reading the code for leads.

**How it showed.** With 20,000 sessions, some pair on different gateways had one pid about 8% of the time. A policy by `pg_backend_pid()` showed one client the other's rows, and one `pg_terminate_backend` ended both.

**Cause.** A gateway drew 31 random bits, and compared them only with its own sessions'.

| Way | Fault |
| --- | --- |
| Ask all gateways at each login | A round trip through shard 0, and no answer from a gateway that is cut off. |
| Lease small blocks from one counter | Logins would need the meta nodes, and the counter wraps in days at 10⁹ logins a day, while a session may last a year. |
| A fixed range for each name | A restarted gateway would give out the pids of its last run, whose transactions may still be prepared or whose process may only be frozen. |
| A range for each run (chosen) | It bounds a gateway to 524,288 sessions, and the list to 4,087 gateways. |

None of the others was built.

**Fix.** A starting gateway draws a number from a counter on the meta nodes, which names one of 4,087 ranges in turn. It draws again if a listed gateway still has that range. A gateway that was forgotten or replaced while it ran stops when it sees its range given to another, some 4,000 starts later. The ranges lie above the pids of PostgreSQL's own processes, and above one for the cluster's own transactions, since the views list those too.

**Cost.** One write on the meta nodes at a gateway's start. A series of ids now has 56 random bits beside its pid, where it had 87 with it. Its secret was always those 56. Two series can be equal only if they have one pid: at 10⁸ logins a day on one gateway, that happens once in 20,000 years.

**Test.** `TestEachRunOfAGatewayHasItsOwnPids` in `test/session`.
