# A handler went on after the disk had failed an open

**Found by** a model that followed leads from a reading of the code.

**How it showed.** `strace` made the backends' `open` of a table's file fail with EIO. A handler for all errors stored 0 in place of a price.

**Cause.** The guard sees reads, and `inotify` removals. An error that is caught reaches neither the node nor the log.

**What would not do.** If the node opens the file too, its own call may succeed. The guard would have to make the call itself, and [stopping opens](../missing-files.md) can hang the postmaster. The bug stayed open for a while, since a hook for errors seemed to need a library in PostgreSQL.

**Fix.** Shards already keep bodies with checks in them. Each handler that covers such an error now begins with one more, which raises the error again if its code and text are those of a fault in the data's files. It then reaches the node with its origin, which no code can forge, and the primary hands over. That also covers failed writes, the commit log, and members without the guard.

The first version took a `CASE` statement's `WHEN '42000'` for a handler, which a testing model found. It also showed the check in `pg_get_functiondef`, where an import would have called the function different. Clients now see their own text.

**Cost.** One expression for each error that is caught: 50,000 of them took 0.17 and 0.21 s, for 0.19 and 0.20 s before. A loop that salvages a damaged table in a shard of one can no longer skip what it cannot open.

**Blocks that other code runs** got no check at first, since their text is not known before. `sluice.passing_faults` now puts it in at run time, where `EXECUTE` already looked at any text with the word `do`. The check has no quotes, so it fits at any depth, and the block's own `EXECUTE`s are passed through the same function. Trying that showed a sibling: a `DO` block that is written out in a function or in another block had none either, and takes the same way now. A testing model found that dumps showed that wrapping, which they no longer do.

| Considered | Why not |
| --- | --- |
| Refuse such blocks | Migration tools run whole scripts through `EXECUTE`, with `WHEN OTHERS` in them. |
| Look afterwards whether the backend can open its files | A rollback forgets which it tried, and the fault may have passed. |
| Search the text without reading its quotes | It would change a string that only looks like a handler. |

Only a block with the word `exception` or `execute` is read: 0.26 ms for a small one, and 87 ms for 22 kB with 300 handlers. A first version searched anew for each handler, and took 25 s. Other languages than PL/pgSQL get no check, and keep the protection of the guard and of `inotify`.

**Tests.** `TestNoHandlerCatchesAFailedOpen`, `TestInnerBlocksKeepTheirMeaning` and `TestOnlyHandlersThatCoverAFaultOfTheDiskPassItOn`.
