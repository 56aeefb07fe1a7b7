# The notices after LOCK changed what code did

Stored code gets a call of `sluice.tell_strong_locks` after each `LOCK` and `TRUNCATE`. **Found by** a model that ran such functions on this release, the last one and plain PostgreSQL. The last release had none of these faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A function that locks, and declares `truncate boolean;` or `lock int;`, failed with 42601. | The declaration parses as a statement on a table, and got the call. | Declarations are skipped. |
| After one call under `quote_all_identifiers`, a backend sent the notices to its clients, and a rolled-back lock was not announced. | The node knows them by the function's name, which PostgreSQL spells when it compiles it. | The function turns that setting off. |
| An import that the last release began stopped at `--switch` or `--back`: such functions had "another definition". | The upgrade added the calls after the import had noted what differs. | The comparison leaves those calls out. Leaving out all guards would void the digests that running imports have noted. |

**Still open.** Each call lists the backend's locks. A row trigger with `LOCK TABLE` took over 15 s for 50,000 rows on a busy machine, and under 2 s in the last release. A lock that the statement has told of already need not be told again, but code cannot see cheaply which those are.

**Tests.** `TestCodeThatLocksRunsAsItWasWritten` in `test/lockrule`, and `TestFunctionsThatLockPassAfterAnUpgrade` in `test/movein`.
