# An index's build logged an index that had lost pages

**How it showed.** The primary's disk zeroed twenty pages of a GIN index during its build. The build succeeded, and searches then failed or went round in circles, on the next primary too.

**Cause.** GIN, GiST and SP-GiST build in the buffers, which spill to the disk, and log the whole index at the end. Until then no page has a bound.

**A wrong guess** was that the build logs images of zeros, which the primary could refuse to send. `log_newpage_range` skips such pages. A gap between the logged blocks would show most of them, but not the last, and only after the build had read them and perhaps crashed.

**Fix.** The guard judges the read. A primary marks each relation that it creates as unbuilt, until a record goes through the buffers or the transaction that has logged its images ends. A page of zeros in such a relation is damage if another page shows it to be GIN or GiST, whose builds dirty each page that they add. An unbuilt relation of any kind must also keep the greatest length that the guard has seen. None of that is saved, since a crash ends the build and may take its pages.

**Cost.** Only a read that gives zeros in an unbuilt relation does more than before.

**What is left.** SP-GiST's `allocNewBuffer` sets a page of the wrong parity aside without dirtying it, so a sound build can read zeros. An outdated page passes in all three. Only trapping every write would show those, at 12 to 27 µs each, for the WAL's too.

**Test.** `TestBuildLogsNoIndexThatHasLostPages` in `internal/shard/postgres`.
