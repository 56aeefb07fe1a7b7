# A slow home's questions took the connections that lookups need

**Found by** a model, running migrations under load on [64 shards and separate machines](../limits.md).

**How it showed.** While `ALTER TABLE` waited on shard 0, that had 2,100 streams open, and every other shard had transactions in doubt. Lookups took up to 4.5 s.

**Cause.** A read that meets a prepared write asks its home to commit later. The slower a home is, the more of its transactions are prepared, and the more it is asked: 2,000 times a second in the cluster, against 150. Each question took two statements of its own, on the eight connections that lookups and the search for deadlocks need too.

**Fix.** The questions that wait together share those two statements, on one connection. What is read, and when, is the same: each read begins after its question has come.

**A wrong guess.** I made this change for the thousands of sessions that waited for other commits, and it did nothing for [those](migration-spoils-a-habit.md). The slowest lookup of the next run took 2.7 s, which one run cannot tell from chance.

**Cost.** A question may wait for the statements that are under way.

**Test.** `TestQuestionsThatComeTogetherShareTheirStatements`.
