# Write in with restarts for strangers

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** At `REPEATABLE READ`, after a write, a statement updates a table in `WITH` and also scans it, while others commit to that table on several shards.

**Cause.** By reading, the branch imports its snapshot without waiting for prepared commits on other keys, which a later step then needs.

**Fix.** None yet. The proposal: wait for the commits on what the later steps read, before any hold is taken.

**Test.** None yet, since it takes load or a race.
