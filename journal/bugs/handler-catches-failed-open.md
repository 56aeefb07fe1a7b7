# A handler went on after the disk had failed an open

**Found by** a model that followed leads from a reading of the code.

**How it showed.** `strace` made the backends' `open` of a table's file fail with EIO. A handler for all errors stored 0 in place of a price.

**Cause.** The guard sees reads, and `inotify` removals. An error that is caught reaches neither the node nor the log.

**What would not do.** If the node opens the file too, its own call may succeed. The guard would have to make the call itself, and [stopping opens](../missing-files.md) can hang the postmaster. The bug stayed open for a while, since a hook for errors seemed to need a library in PostgreSQL.

**Fix.** Shards already keep bodies with checks in them. Each handler that covers such an error now begins with one more, which raises the error again if its code and text are those of a fault in the data's files. It then reaches the node with its origin, which no code can forge, and the primary hands over. That also covers failed writes, the commit log, and members without the guard.

The first version took a `CASE` statement's `WHEN '42000'` for a handler, which a testing model found. It also showed the check in `pg_get_functiondef`, where an import would have called the function different. Clients now see their own text.

**Cost.** One expression for each error that is caught: 50,000 of them took 0.17 and 0.21 s, for 0.19 and 0.20 s before. A loop that salvages a damaged table in a shard of one can no longer skip what it cannot open.

**What is left** (`built-handler-catches-failed-open`). A `DO` block inside the text of an `EXECUTE`, and other languages than PL/pgSQL, get no check. They keep the protection of the guard and of `inotify`.

**Tests.** `TestNoHandlerCatchesAFailedOpen` and `TestOnlyHandlersThatCoverAFaultOfTheDiskPassItOn`.
