# An error that every member shares left a shard with an empty member

Found by a model testing the core, with no fault at all. The vouching for copies had caused it.

**How it showed.** Through a fault of PostgreSQL's, an SP-GiST index that is truncated in the transaction that made it can name a page beyond its end. An insert then got XX001. The primary handed over and gave up its data, the retry marked both others as damaged, and neither would vouch for a copy, even after the table was dropped.

**Cause.** A source refused to vouch for any damage that it had ever noted, also from a statement's error. Such an error may be the same on all members, and nothing clears it but a new copy.

**Fix.** A source now goes by its own look at its files, made after the copy: the checkup and a whole pass of the scrub. The members then copy in turn, at most twice an hour for one error, and the shard is whole in between. A page that fails its checksum stops copies only for as long as its table exists.

**What was left** is in [statement-error-taken-for-damage](statement-error-taken-for-damage.md).

**Test.** `TestErrorThatTheFilesDoNotBearOutStopsNoCopy` in `internal/shard/postgres`.
