# An INSERT drew its key before it had the table's lock

A model testing SQL found it with the usual recipe for resetting a sequence.

## How it showed

A table is distributed by its `serial`. One session inserts, alone or in a block. Another runs `BEGIN; LOCK TABLE t IN EXCLUSIVE MODE; SELECT setval(seq, (SELECT max(id) FROM t)); COMMIT`. If that came between the draw and the write, the next insert got the same id: two equal rows, or 23505. An insert that waited for the lock also kept a value from before the `setval`.

## Cause

The first step evaluates the rows on shard 0, and does not name the table. PostgreSQL locks the table before it evaluates anything. The [journal](../sequences.md#a-second-pass) had noted the gap for several rows, and missed that a serial key has it too. `COPY` already took the lock.

## Fix

Every INSERT that may draw in an earlier step now does as `COPY` does (`execute/drawlock.go`). Its transaction takes `ROW EXCLUSIVE` on shard 0, through a function that needs no right on the whole table.

| Option | Finding |
| --- | --- |
| Send the lock in one batch with the first step | Chosen for `VALUES`. At first single rows failed both tests: their step left in a batch of its own, ahead of the queued lock. |
| Keep a lone insert's draw [apart](../sequences.md#a-serial-key-in-a-lone-insert), and only the lock in its transaction | Not built. It would hold one backend while it waits for another, and hold the table during a wait for the sequence that the search for deadlocks cannot see. |
| Draw again if a strong lock was granted since the draw | Chosen for [lone inserts](../sequences.md#keys-from-the-node). |

## Tests

`test/schema/sequence_lock_test.go`.
