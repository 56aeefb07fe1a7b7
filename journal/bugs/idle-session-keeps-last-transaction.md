# An idle session kept its last transaction in memory

**Found by** a model that saw `TestIdleSessionsAreSmall` fail now and then on a crowded machine.

**How it showed.** With TLS, each of 500 idle sessions took 19.5 to 20.9 kB, where the test allows 20 KiB.

**Cause.** An attempt keeps its streams, their last calls and what it has seen until the next one begins. They took 2 kB, which left less room than the test's own noise needs.

**Fix.** A session that has been idle for 2 s outside a transaction frees them. It now takes 17.6 kB in that test, and 10 kB without TLS.

**Cost.** A few allocations in its next transaction.

**Test.** `TestIdleSessionsAreSmall` in `test/session`, unchanged.
