# A slow home drowned in its participants' questions

**Found by** a model, running migrations under load on [64 shards and separate machines](../limits.md).

**How it showed.** While `ALTER TABLE` waited on shard 0, or a machine was slow, 1,000 to 8,000 sessions waited for "other commits" all over the cluster, for up to 7 s. So did the holders that the DDL waited for. Lookups took up to 10 s.

**Cause.** A read that meets a prepared write asks its home to commit later. The slower a home is, the more of its transactions are prepared, and the more it is asked. Shard 0 had 2,100 streams open. Each question took two statements of its own, on the eight connections that lookups need too.

**Fix.** The questions that wait together share those two statements, as lookups do. What is read, and when, is the same: each read begins after its question has come.

**Cost.** A question may wait for the statements that are under way.

**Test.** `TestQuestionsThatComeTogetherShareTheirStatements`.
