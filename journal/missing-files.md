# Files that go missing

## The problem

The [page guard](page-guard.md) stops reads. A file that is gone fails earlier, in `open`, and `EXCEPTION WHEN OTHERS` catches that error. Nothing of it reaches the node or the log, and [the handler's value was committed](bugs/handler-catches-missing-file.md).

## Options

| Way | Finding |
| --- | --- |
| Stop `openat` with `O_RDWR` | The first plan. The postmaster opens its lock file so before it passes a `SIGQUIT` on, so it would hang for good behind a dead node, with all its children. |
| Stop `openat` with `O_RDONLY` too | The commit log needs that. But each imported snapshot is opened with the same flags, from the same code of the C library, with a name on the stack. That is a stopped call for most transactions. |
| Stop the `sigprocmask` of `AbortSubTransaction` | Every caught error makes one. So do the postmaster's loop and `quickdie`. |
| Compare the directories' change times before each answer | Seven calls, and each temporary table would mean listing a directory until the clock has ticked. |
| `inotify`, read before each answer and each piece of WAL leaves | Chosen. One `read` of an empty queue for each batch, and nothing for PostgreSQL. |

The guard's entry rejects `inotify` for cuts, since a file may have grown again by the time that anyone looks. Here the notice itself is the evidence. The kernel queues it within the call that removes the file, so it is there when the handler's answer is. A wrong commit may be made, but it never leaves the member, which is condemned.

## Whose removal was it?

Answers and WAL wait until each notice is explained.

| File | PostgreSQL's own doing if |
| --- | --- |
| Any segment or map of a relation | The WAL has dropped it. Otherwise, if the catalog does not have it and the WAL has none of its pages: a subtransaction without an id logs no drop. |
| Commit log, multixacts | The WAL's latest truncation covers it. |
| Subtransactions' parents | It ends before every backend's oldest transaction. Nothing is logged, so this takes a login, once in a checkpoint. |

A rename counts as a removal, and so does a change of mode or owner that shuts PostgreSQL out. If the queue overflows, a checkup looks for all files. A standby does not watch: a new primary is condemned if its first checkup misses a file.

## When nothing watches

The notices die with the node. So a former primary that misses a file at its first checkup is condemned as a primary would be. Until that checkup has passed, nobody may fetch its last WAL, and it sends none if it is promoted. A checkup counts a file that is closed to PostgreSQL as missing.

A member that gets no `inotify` instance once ran on with a warning. It now does not lead. Comparing the directories would have kept it running, but misses a change of mode, and a file that goes and comes back. Our first fix had every member take one at its start, or not start. That shows a shortage early, but Linux gives a user 128, so 43 shards no longer fitted on a machine.

## What is left

- The kernel queues the notice a few instructions after the name has gone. The remover would have to be paused just there for a whole statement.
- An `open` that the disk fails, with no removal. [Handlers now pass that error on](bugs/handler-catches-failed-open.md), unless `EXECUTE` has built them. The node looks at the clients' files every second, which keeps their names in the kernel's cache.
- A node dies between the removal and its verdict, the file is back when it restarts, and its WAL is needed or wins. Replay brings back a file that is younger than the last checkpoint, and a loss of power may take such a file with no fault of the disk. Condemning for that would turn each loss of power into a lost disk.
- The files of temporary tables and sorts. PostgreSQL removes them with no record, they are in no catalog that another session sees, and a notice does not say who removed. By the time of a verdict their transaction may have ended, and then its own removal looks the same. A marker file that only PostgreSQL would remove with them has that race too.
- Shards of one have no better copy, so they serve what they can. `--no-page-guard` asks for PostgreSQL's own behaviour.
