# A former primary's leftover file became part of a later table

Found by a model testing the core under kills.

**How it showed.** The primary was killed during a `VACUUM FULL`. After the failover a new table got three rows. Once the old primary led again, that table had 44,977: those of the vacuumed one. Every member was healthy.

**Cause.** A rewrite or an index build makes and fills its file before the WAL is flushed, and PostgreSQL does not flush the record that reserves the file's number either. It relies on seeing the file when it next picks a number. Another member cannot see it, and gave the number out again. The old primary's WAL did not pass the fork, so it followed with no rewind, and replay took the file that was there for the new table's.

**Fix.** Before a former primary replays, it clears every relation's file that came after its last checkpoint (`damage/unborn.go`). Replay makes all such files anew, so exactly those come back that the WAL knows. This is done whether the member then follows, is rewound or leads again: a leader would hand the file on to its copies.

A file came after the checkpoint if the sizes that were saved after that do not list it. One that they list as empty is emptied again. Going by its number [was wrong on old shards](ids-wrap-around.md). Sizes that name a new file are saved only after a flush of the WAL.

| Considered | Why not |
| --- | --- |
| Remove the files that the catalog lacks, after replay | It needs a login, which a standby may not take, and a prepared transaction's files are in no catalog either. |
| Go by the positions in a file's pages | A GiST build writes a false one, and a B-tree's first page comes last. |
| Have the new primary skip some numbers | Nothing bounds how many were lost. |
| Always rewind a former primary | `pg_rewind` finds nothing to do if the logs have not diverged. |

**Cost.** None that shows. Replay would have written those pages anyway.

**Test.** `TestFileThatTheLogNeverHeardOfJoinsNoLaterTable` in `internal/shard/postgres` counted 1,775 rows where one had been inserted.
