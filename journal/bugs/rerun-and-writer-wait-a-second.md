# A rerun that reserves a table and a writer wait a second for each other

**This bug is open.** Found by the simulation, in one of 50,000 schedules.

**How it shows.** `go test ./test/simulation -run SchedulesKeep -seed 39568` fails `promptness` at 1c4bc0b1. A rerun reserves a table on two shards, and a writer works on both. Nothing ends until a second has passed. No answer is wrong.

**Cause.** By the trace, no deadlock probe follows a wait for a reservation, so only that wait's limit ends the cycle.

**Fix.** None yet.
