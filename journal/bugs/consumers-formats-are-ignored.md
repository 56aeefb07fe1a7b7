# A consumer's formats were ignored

**Found by** a model reviewing the feed.

**How it showed.** With `IntervalStyle` or `bytea_output` set, the first copy followed them and the changes did not. `DateStyle` and `TimeZone` were the same, and JDBC always sets the latter.

**Cause.** Rows are printed once, for all consumers.

**Fix.** Package `feed/spelling` finds the values whose text differs under the consumer's settings, and has shard 0 print them again, with one query for each type and 64 KiB of messages. Users' arrays, ranges and composite types are taken apart first, so no domain's check runs. A value that no longer fits its type is sent as it was captured.

**Rejected.** Refusing such a stream: that would stop Debezium outside UTC. Printing in Go: its zones and locales are not PostgreSQL's.

**Cost.** One query when a stream starts. Consumers with the default formats and UTC pay nothing more.

**Tests.** `TestValuesFollowTheConsumersSettings` and `TestAValueOfATypeThatHasChangedSinceIsSentAsCaptured` in `test/feed`.
