# Knowing the pages from the WAL

This was the design of release 0.3.0. [A bound for every page](page-bounds.md) has replaced it, and keeps its slot and its check of a primary's records.

Sizes and the scrub can only miss what they have seen before. The WAL names every page that is written, so each member of a shard of three reads all of its own (`postgres/tracker.go`), and keeps what follows from it (`writes.go`).

| The WAL says | So | Checked by |
| --- | --- | --- |
| A page was changed before the last checkpoint's redo point | It is on the disk, with at least that position | The scrub; for a file's length, each start and checkup |
| A row went into a page, and no vacuum has freed a line pointer there | PostgreSQL will not set that page up anew, nor cut it off | The primary, before the record leaves |
| A B-tree has used a page, and has not [given it up](bugs/cut-index-grows-again.md) | No split or new root takes it | The same |
| A page had a position | A later image of it has at least that | The same |

The scrub adds the pages that it finds with rows, so old data is covered too. The same reading tells which [subtransactions are open](bugs/unlisted-subtransactions.md).

## No false alarms

One would come on all three members at once.

- A hint's image and a table's record for its visibility map may leave the page's position as it is. They count for nothing.
- Other indexes than B-trees name pages that they do not change, and GIN logs images of copies with other pages' positions. Of them only "not zeros" is kept.
- An insert sets a page up anew when vacuum has emptied it, so that alone is no sign. Pruning cannot empty a page: it leaves a chain's first line pointer.
- `TRUNCATE` empties a new table in place, so a cut to no pages is never a sign.
- An index's build logs pages before it writes them, outside any checkpoint. A page is judged only in a finished relation, read again after the catalog has said so, and after the WAL has been read to its end for a truncation.
- A crash may take back records that were read. What rests on those after the redo point is dropped at a start, and read again.

`TestNothingThatPostgresWritesContradictsTheWAL` runs random statements on every kind of relation through failovers, and checks every record and page.

## Keeping the WAL

The knowledge is saved after each checkpoint, and after each eighth of `--max-wal-mb`. PostgreSQL keeps a quarter anyway, so the slot holds more only while the node is stalled.

| Considered | Why not |
| --- | --- |
| Read the WAL only after each checkpoint | The slot would keep a whole cycle more, and nothing could be checked before it is sent. |
| No slot, and a new copy after a gap | A bulk load with a small `--max-wal-mb` would make gaps. |
| `archive_mode = always` to keep segments | It has no limit. |
| Check on the standbys | Their PostgreSQL acknowledges without the node, and replay clears the page. |
| A position for every page | 1 GB for each TB, saved again and again. They are kept for 32,768 stretches of 64 pages, beside those changed since the checkpoint. |

A copy or a rewind asks its source for the saved file along with its [vouching](bugs/split-copies-bad-page.md), and uses it once it has passed the same checkpoint. If its node or its PostgreSQL restarts before that, it may know only its own WAL and what its scrub sees. The first restartpoint after a rewind can remove WAL that the node has not read. That loses nothing, since the source's file covers it, and so is no longer logged as a loss.

## Cost

A primary reads and checks its WAL once more before it sends it: 4 µs for a commit that leaves alone, on a busy AMD EPYC (`go test ./internal/shard/postgres -run none -bench Tracker`). A standby reads its own twice a second. The saved file has about 40 bytes for each 64 pages. The effect on a cluster's throughput and on failover time was not measured.
