# A handler goes on after the disk has failed an open (not fixed)

**Found by** a model that followed leads from a reading of the code.

**How it showed.** `strace` made the backends' `open` of a table's file fail with EIO. A handler for all errors stored 0 in place of a price.

**Cause.** The guard sees reads, and `inotify` removals. An error that is caught reaches neither the node nor the log.

**Why it is open.** Neither proposal was built, since neither can see this fault. If the node opens the file too, before or after the backend, its own call may succeed, as it does in the script. The guard would have to make the call itself and hand the descriptor over, and [stopping opens](../missing-files.md) can hang the postmaster. What would do is a hook in PostgreSQL that sees each error, and Sluice loads no library of its own.

**Tests.** None, since the project's tests cannot fail an `open` in a process that is running.
