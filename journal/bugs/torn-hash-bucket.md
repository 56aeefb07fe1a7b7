# A loss of power that tore a hash index's page stopped the shard for good

**Found by** a model testing losses of power.

**How it showed.** Vacuum removed rows from a bucket's overflow page, and later from its first page. The power failed while each member was writing that first page. No member's replay got past it, and all three called themselves damaged.

**Cause.** A fault of PostgreSQL's. A record of a hash index's vacuum names the bucket's first page without an image, only to have it locked. Replay reads the page for that, and dies of its checksum before the record with the image comes.

**Fix.** Before a node first starts PostgreSQL, it reads the WAL from the redo point (`postgres/mend.go`). A page that a hash index's record names and a later record replaces gets a right checksum, if it has a wrong one. Its contents are never used: every change since the redo point begins with an image, and the server takes no queries before it has replayed all that was written. A bad page with no image is still damage.

| Considered | Why not |
| --- | --- |
| Write zeros there | Replay counts a page of zeros as missing, and fails later. |
| `ignore_checksum_failure` during replay | It would let real damage through, and give it a right checksum. |
| Mend only after replay has failed | That failure is the sign of damage, and would have to be taken back. |

**Cost.** A node that starts reads its WAL since the last checkpoint once more.

**Copies and restores.** These were left out at first, and one torn bucket stopped a restore for good. A base backup reads beside writes, and its replay begins before its control file's redo point. The search now begins where the backup label says. A rewind may get the image only by streaming. It then fails, and the member is copied anew.

**Tests.** `TestTornBucketOfAHashIndex` and `TestTornBucketInACopy` in `internal/shard/postgres`.
