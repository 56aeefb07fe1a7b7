# Transactions in doubt kept an upgraded cluster from serving

**Found by** a model testing the archive and upgrades.

**How it showed.** The old release crashed with a prepared transaction on each of two shards, each with the other as its home. The new one never served. Nor did it with a prepared `GRANT ... ON DATABASE`.

**Cause.** A primary was named in the topology only after it had rebuilt its indexes, which waited for the prepared transaction's lock, and a participant could ask only a named home. The `GRANT` held a row that the install writes, and the install came before any resolution.

**Fix.** A primary that is not named yet asks every member of a home that is not named either. The leader answers once its barrier has replicated and its files have been checked. Shards that serve ask as before, so an ordinary failover makes no further calls.

Before an install that has anything to do, a primary asks about a prepared change of the schema, and ends it. Such changes take turns, so its home has none and can start. Moving just that `GRANT` to the gateway's part would have left the other rows that both can write, such as those of the functions that a split redefines.

The rebuild now waits for all prepared transactions, since one may add an index.

**Cost.** A shard that must rebuild, or must install beside prepared DDL, does not serve until those homes are up.

**Tests.** `TestAnApplicationOpensWithCommitsInDoubtBothWays` and `TestAGrantInDoubtDoesNotStopTheUpgrade` in `test/upgrade`, from 388c4e5 and from caab299. The first holds both homes' decisions back with a lock on the outcome table.
