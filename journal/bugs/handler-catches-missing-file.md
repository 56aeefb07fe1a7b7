# A handler for all errors goes on without a missing file

**Found by** the models that built the [page guard](../page-guard.md), after one that tested it had shown the same for a bad checksum.

**How it showed.** A table's file was removed under a running primary. Before the node's next look, stored code read that table inside `EXCEPTION WHEN OTHERS`. The handler ran, and what it stored was committed and replicated. A function that only read gave the handler's value, and a file of the commit log did the same.

**Cause.** PostgreSQL fails in `open`, which the guard does not stop. An error that is caught reaches neither the node nor the log.

**Fix.** No answer and no WAL leaves until [each removal is explained](../missing-files.md). That entry has the cases that remain.

**Tests.** `test/damage/missing_test.go`.
