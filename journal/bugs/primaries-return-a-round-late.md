# Primaries returned a round late

**Found by** a model, testing the release 0.6.0 on many machines.

**How it showed.** While exports ran, a zone's primaries came back in rounds that were 30 s apart, and the other zones refused work meanwhile.

**Cause.** Each round of moves waited 30 s for long transactions by itself, and nothing was planned meanwhile. So a first round that made do with few members held up the full one.

**Fix.** The rounds that even out one spread share those 30 s. Each waits for at most 10 s, and a primary whose long transactions outlast that stays, unless the time is up. So the plan that is carried out is recent, and machines are surveyed in between.

A trial had the planner itself wait between rounds. But it sees only the transactions that hold a snapshot, and each primary also knows its own.

**Cost.** A primary that waits makes up to three checkpoints in place of one.

**A new planner.** Shard 0's primary plans, and its successor began the 30 s anew. It is now told how long the rounds have waited, unless a failover made it the planner. On an overloaded machine, nine shards were even after 41 s in one run. In another, one move was still missing after 50 s. Its log was not kept, so that cause is a guess.

**Tests.** `TestRoundsShareOneWaitForExports` and `TestANewPlannerGoesOnWithTheWait`.
