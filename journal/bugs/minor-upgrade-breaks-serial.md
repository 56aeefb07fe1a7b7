# A minor upgrade of PostgreSQL failed inserts that draw a serial

**Found by** a model testing the archive and upgrades.

**How it showed.** Between the package's installation and the primary's switch, inserts failed on each backend that had not yet drawn a value.

**Cause.** Such a backend loaded the new `dblink` into the old server.

**Fix.** The postmaster loads `dblink` at its start, and `pageinspect`, which shard 0 needs in the same way.

**What stays.** The libraries of users' extensions are loaded on first use, as in any PostgreSQL.

**Test.** `TestTheLibrariesThatSluiceNeedsAreLoadedAtTheStart` in `internal/shard/postgres`.
