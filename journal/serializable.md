# SERIALIZABLE across shards

## The problem

Applications that ask for this level got 0A000. The other levels must pay nothing for it.

## Options

| Option | Verdict |
| --- | --- |
| PostgreSQL's own, on each shard | It sees one shard's conflicts, and cannot import a built snapshot. |
| Tracking pairs of read-write conflicts across shards, as PostgreSQL does on one | It restarts least. But shards would have to remember readers, and a read holds nothing on its shard today. |
| Holding back commits on what was read, until the decision | A failover drops the hold without a word, and the home would commit regardless. |
| Committing at a chosen timestamp unless a later read has passed it | Every read at every level would have to be remembered. |
| **Certifying the reads at the commit's timestamp** | Chosen. Moving a snapshot forward already asks the ledger that question, and the attempt already lists what it has seen. |

All commits are ordered by their timestamps, and every snapshot is a prefix of that order. So if each writer's reads hold at its own timestamp, that order is serial, and readers need no check.

## Fixing the timestamp first

The home used to choose the timestamp last. A check on another shard is good only up to the time that it was asked for, so now the home votes too, and its ledger gets a pending entry that readers wait for. That vote is not durable: if the home fails, the attempt is aborted anyway.

A reader that has waited 30 ms pushes the entry past its snapshot, as it does with a participant's. My first plan aborted the commit then. But any transaction that begins on the shard pushes whatever is that old, on any key, so a slow moment would have restarted transactions that shared nothing. The home now answers with a new vote, and the gateway certifies again, up to five times.

Two transactions that each read what the other writes meet as pending entries. If both waited, each would push the other. If both failed, their retries could meet again. So their ids decide which one waits.

## What counts as a read

- A keyed update or lock that finds its row does not, since it keeps the row. One that finds none does. So does one under a savepoint, which can give the row back.
- A write that fails does, on all its tables. After `ROLLBACK TO`, the client knows that a duplicate exists.
- A cursor that is open or was closed early counts in full.
- An autocommit statement that reads rows without locking them, and writes, no longer follows concurrent updates. It takes a snapshot and is certified.

## Ranges of shard keys

`WHERE id BETWEEN 7 AND 16` named no key, and so conflicted with every write to its table. A range of integer keys now runs as the list of those keys, if it has 256 at most. Ranges in the certifier would cover more, but a write is known there only by its key's hash. At other levels the read still goes to all shards.

## What went wrong

The first version withdrew the home's pending entry and entered a new one for the decision. A snapshot that had skipped the first then took it for aborted, and went on to read the old row. Every test on a real cluster passed. The simulation found it in 2 of 40,000 schedules. The entry is now decided in place.

## Checks

The simulation requires that each such writer could have run all at once at its commit. It catches six planted bugs, the rarest at its 10,213th schedule. `test/serializable` has 17 kinds of write skew, and shows each at `REPEATABLE READ` too.

## What is left

Conflicts go by table, shard key and named row. Ranges of an index would spare the reads that cover part of a key's rows.
