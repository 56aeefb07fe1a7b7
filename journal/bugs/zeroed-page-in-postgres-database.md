# A zeroed page in the database `postgres` was never mended

Found by the first run of `sluice verify` with zeroed pages, at its sixteenth fault.

**How it showed.** A member restarted with zeros in a page of `base/5`, and still had them a minute later.

**Cause.** The scrub saw the page, and asked the clients' database whether the file belongs to a relation. It does not, there. The node's own statements run in `postgres`, so such a member may be unable to lead.

**Fix.** It asks the database that the file lies in.

**Test.** `TestZeroedPageInTheDatabasePostgresIsDamage` in `internal/shard/postgres`.
