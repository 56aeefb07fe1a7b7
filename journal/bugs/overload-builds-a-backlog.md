# A large overload builds a backlog in its clients

**This bug is open.** One [run at full size](../where-the-time-goes.md#with-a-round-trip-of-25-ms) showed it, on machines that served two thirds of what was offered.

**How it shows.** Gateways refused 24% of the transactions, which was too few. The 20,000 sessions stayed busy, the clients fell 15 s behind, and they gave up another 10%.

**Cause.** Not looked into. A transaction waited 145 to 263 ms for admission on average, where calmer runs had 29 to 41. A pool whose sessions are all busy may then pass for a closed loop, which is not refused.

**Fix.** None yet.
