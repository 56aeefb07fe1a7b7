# A handler for all errors goes on without a missing file

**This bug is open.**

**Found by** the models that built the [page guard](../page-guard.md), after one that tested it had shown the same for a bad checksum.

**How it shows.** A table's file is removed under a running primary. Before the node's next look, stored code reads that table inside `EXCEPTION WHEN OTHERS`. The handler runs, and what it stores is committed and replicated.

**Cause.** PostgreSQL fails in `open`, which the guard does not stop. An error that is caught reaches neither the node nor the log.

**A way to fix it.** Stop `openat` with `O_RDWR` and without `O_CREAT`, and judge a missing file as one of length zero. A filter cannot see the name, so it would stop the opening of WAL segments, of the control file and of files that a checkpoint syncs too. Commits would then wait for a node that has no descriptors left, and a checkpoint may open a file that was just dropped. Both need runs under faults first.

**Test.** `TestHandlerThatMeetsAMissingFile` in `test/damage`.
