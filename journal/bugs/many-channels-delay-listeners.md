# A session with many channels delays all listeners

Found by a model that tested clients at their limits. 0.6.0 has it too.

**How it showed.** Beside four sessions with 9,000 channels each, another listener's `SELECT 1` took 777 ms.

**Cause.** After each batch, a session looked for each of its channels in the list of all of them, under the gateway's one lock for listeners.

**Fix.** Equal lists are passed over, and others go through a set.

**Test.** None of its own, since it shows only as time. The tests of `UNLISTEN` cover both paths.
