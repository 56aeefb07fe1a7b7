# A rewind copied a damaged page

Found by a model reading the fixes for damage, and admitted in the manual.

**How it showed.** In a test, a page of the new primary was overwritten with garbage, and a rewind that needed that page succeeded. Two members of three then had the damage. With zeros the rewound one would never have noticed, since a rewind makes its scrub forget what it had seen.

**Cause.** `pg_rewind` reads pages as plain bytes, and only whole copies were vouched for.

**Fix.** The member lists the files that the rewind has changed, and has its source read those at full speed before it goes on. Reading all files, as for a copy, would have made a rewind about as slow as one.

**Cost.** The source reads each such file once, up to 1 GB each.

**Test.** `TestNoRewindFromDamagedFilesCounts` in `internal/shard/postgres`.
