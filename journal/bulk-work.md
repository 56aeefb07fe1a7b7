# Bulk work on a large shard

## The problem

A split of 2 GB took 40 s until both halves served, and 121 s more to delete, during which all DDL waited. At 500 GB that is 11 hours. `test/large` times this and the other operations.

Unless a section says otherwise, figures are single runs with 1 GB (4.2 million rows of 250 bytes, 800 MB of them in the heap), three members to a shard, and the files in memory. All nodes shared three cores of a crowded machine, on which code runs about half as fast as on a quiet one. Trust the processor seconds more than the times.

## The floor of a deletion

Keys are hashed, so every page has rows of both halves. Each of the six members must therefore rewrite every page of the heap, and each primary logs an image of every page, with 54 bytes for each row. For a heap of H that is, on a member's disk, H read on the primary, 1.15 H of WAL and H of pages. Its link carries the WAL twice.

| Limit | For 500 GB, 400 of them heap |
| --- | --- |
| A disk of 1 GB/s | 21 min |
| A link of 10 Gbit/s | 12 min |
| Replay, which is one process: 2.6 s for this heap | 21 min |

Only a design that writes no page twice could do better, and unmodified PostgreSQL has none.

| Option | Why not |
| --- | --- |
| Filter the pages as the child copies them | Replay of the parent's later WAL would miss the rows, or bring them back in images. The parent gains nothing. |
| Rewrite each table with only its own rows | It logs about 0.6 of that, and needs no vacuum. But it needs a lock for hours or an applier, and room for the copy. |
| Compress the deletion's images | Only `pglz` is sure to be in every member's build, and in that of a later restore, and that is slow. Not tried. The operator's `wal_compression` applies. |

## Where the time went

The deletion took 69 s, and the whole split 213 s of processor time.

| Processor seconds | Before | After | What changed |
| --- | --- | --- | --- |
| Hashing keys | 45 | 4 | PostgreSQL lists the keys' texts and the node hashes them. In SQL a hash took 3.5 µs, most of it OpenSSL looking up its algorithm. |
| Each piece's own work | 28 | 3 | `run_as_owner` made and dropped a function and a materialized view for each, and a `SET` clause threw all plans away. Each drop also has every standby search all its buffers. |
| Reading pages, with the guard | 34 | 13 | One pass in place of two, and no third to vouch. |
| WAL, replay and trackers | 41 | 26 | The second pass had set hints, and so logged most pages again. |
| The three copies | 14 | 12 | |
| The deletes themselves | 4 | 3 | |

The rows are rough sums from one profile each. The deletion then took 24 s, and the whole split 33 s where it took 78, with 90 s of processor time. **That is 2.4 times as fast, and the target was five.** The cores were full throughout, mostly of copying memory, so more cores should gain more than they did for the old second pass, which was one backend. My guess had been the guard, which was a sixth.

**No user's code runs**, as [before](bugs/deletion-never-ends.md), so the pieces now run as the superuser. The owner's role had been a second line of defence, and cost an eighth of all.

### The second pass

It looked for strays that a wrongly admitted statement had moved behind the first. It read each table in one statement, so at 500 GB it would also have held one snapshot for hours.

| Option | Verdict |
| --- | --- |
| Hash only the rows that are newer than the first pass | It still reads, hints and logs every page. |
| Let all pieces import one snapshot, so that a moved stray fails its piece | Exact, and one pass. But that snapshot keeps every dead version of the hot rows. |
| **Note in the WAL which pages get rows, and go through only those again** | Chosen. The primary reads each record anyway. If it misses any, or a stray changes between its listing and its deletion, the whole tables are gone through again. |

A stray escapes only if it is moved during the last round too, or if its insert was under way before the first began and commits after the last. The old pass likewise missed whatever committed after its snapshot.

## DDL

A stray has the values that its row had at the split. So a check of the rows can fail on it, a foreign key can pass by it, and a move would duplicate it. But most DDL reads no rows, and most tables are small.

The halves list their unfinished tables in `sluice.unswept`, and take the smallest first. The gateway names the tables that a statement may read, and asks the halves in the statement's own snapshot. Afterwards it compares PostgreSQL's counts of rows read, and runs a statement that has read strays after all again, this time waiting. That check showed at once that renaming a column makes a global key's entries anew, which I had not known.

| Option | Why not |
| --- | --- |
| Go by the counts alone | A statement would scan 500 GB under its lock before it was turned back, and a stray could fail it first. |
| Have the statement delete its tables' strays itself | It would hold its locks for the whole deletion of those. |
| Wait for only the tables in question | The large tables come last, so it gains little, and needs a wait of its own in the core. |

The price is that a transaction can now get locks first, and meet a statement that must wait afterwards. That gets 40001.

DDL used to clear the gateways' list of halves, since it had waited. The first DDL that did not wait thus made all later scans wait, and would have left the deletion without its ranges.

## Giving way

While a primary runs 300 transactions a second, or a standby's WAL grows steadily, a node's bulk work gets half the time of one worker, or an eighth if under a quarter of the machine is idle. That covers the deletion, the sending of a copy, the reading that vouches for it, and a base backup. It goes by the clock, so the disk and the link get the same rests. The deletion then also uses pieces of 32 pages, since commits queue behind each one's WAL. A lower priority [would not help](background-work.md#weights-do-not-help).

The shares are guesses. A test checks the arithmetic, and no run has shown what clients gain.

## The deletion ran ahead of the standbys

With 2 GB on one disk and one calm client, that client's p99 was 1.4 s during the deletion. The pieces commit without waiting, so their WAL piled up before the standbys, and their pages in the kernel's cache. Each worker now waits for durability after every 4 MB of pages.

| 800 MB on a shared disk, four crowded cores, single runs | Deletion, s | The client's median; p99; longest, ms |
| --- | --- | --- |
| Before | 20.8 | 22; 507; 934 |
| With [pages written as they come](writeback.md) | 17.0 | 16; 426; 609 |
| With the wait too | 13.7 | 10; 203; 482 |

## Two smaller cases

A table with a partial or expression index was swept by one backend at a time. That now holds only if the index calls a user's function. It was not timed.

Members on one machine replay a restore's WAL three times. [A patch](variants/restore-replays-once.patch) has the others copy the first, where the WAL is larger than the base backup. Its own test passes. It was set aside: it gives a restore a second path, on which no kill was tested, and helps no cluster of several machines.

## At 2 GB

These are single runs of `test/large` on AMD EPYC, with PostgreSQL 15, 256 MB of buffers and one calm client. The first column had 32 idle cores and one disk of 820 MB/s for all members, on 6a0b8132. The others had eight cores of a busy machine and their files in memory, with the two changes above.

| Seconds; the client's longest wait | Three members, disk | Three, memory | One, memory |
| --- | --- | --- | --- |
| Start | 5.6 | | 2.2 |
| Failover | 0.21 | 0.28 | |
| Rejoin | 1.1; 0.01 | 1.5; 0.01 | |
| New copy | 5.4; 0.16 | 5.0; 0.03 | |
| Base backup | 8.4; 0.14 | | 9.4; 0.06 |
| Restore | 8.0 | | 5.8 |
| Split, until both serve | 7.6; 0.33 | | 4.9; 0.16 |
| Its deletion | 31; 2.7 | | |
| Two indexes; a vacuum; a scan | | 20; 13; 2.2 | 21; 10; 2.1 |

The rejoining node read 2.2 GB both times. How much of that is the load's WAL, and how much grows with the data, is not known.

| A split of 1 GB, three members on that disk, eight cores, single runs | 90aa9339 | With the changes above |
| --- | --- | --- |
| Until both halves serve, s | 11.7 | 8.0 |
| The deletion, s | 49.7 | 20.2 |
| `ADD COLUMN` meanwhile, s | 49.7 | 0.9 |
| The client's p99 during the deletion, ms | 57 | 431 |
| Its longest wait in the whole split, s | 1.3 | 2.6 |

**That is 2.2 times as fast, and a calm client waits longer than it did.** By [the floor](#the-floor-of-a-deletion), six members write 10 GB, which takes that one disk 13 s. So five times cannot be reached there. The deletion gives way only to 300 transactions a second, and this client made 100 writes and 100 reads.

## What is left

1. **Measure 20 GB.** Two runs had not finished loading after 450 s, as 57 and 72 s for 2 GB would predict. Allow half an hour for `test/large -megabytes 20000`, and 140 GB with three members or 50 with `-replicas 1`. `-tables 5000 -clients 8` has not run on a disk either. `-clients 20` makes the work give way, and `-wal` gives the restore much WAL.
2. **Sync a data directory by one `syncfs`.** On a busy disk, 7.8 s of an 11 s rejoining of 60 MB were three rounds of syncing each of 1,300 files. That is probably most of the 21 s with 5,000 tables. With [the patch](variants/syncfs.patch), 23 tests of rewinds, copies and restores pass on ext4. It was set aside untimed, since it also flushes all that a member's neighbours have written.
3. All three new members copy from the parent's primary, whose link so carries the data three times. Each could copy from another member.
4. Autovacuum then reads and writes both halves again, which no figure here includes.

## The details of COPY at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Keys that PostgreSQL must compute

The gateway reads the usual spellings of keys itself. Shard 0 computes the others, 50,000 rows or 8 MiB at a time, which is slower:

- a key from a default, such as a `serial` column left out of the column list, or the `DEFAULT` option's marker;
- a `timestamptz` without an offset, a date or time not in ISO 8601, `infinity` and `NaN`;
- a key with characters beyond ASCII, in an encoding other than UTF-8.

It computes other columns' defaults in the same way if they use a plain table.

Each such batch is a COPY statement of its own on each shard. Only `serial` and identity values are drawn while the shards go on copying, except for the first and the last batch.

Where batches would show, each shard runs one COPY instead:

- if the table has an `AFTER` or statement trigger, or a foreign key to itself;
- if a `STABLE` function in `WHERE`, a check, a default or a trigger reads a table that the COPY changes, or at `READ COMMITTED` any table.

If shard 0 computes defaults for such a COPY, the rows wait within the gateway's budget of memory and disk until the input has ended.

All `STABLE` functions of a COPY see one snapshot. At `READ COMMITTED` it is taken when the shards start copying, or when shard 0 computes its first default.

### Limits

| limit | what happens |
| --- | --- |
| A row is at most 256 MiB. | Error 54000. |
| The gateway keeps 16 MiB of a transaction's input by default. | A larger COPY is not retried silently: a conflict or failover gives 40001. |
| Several rows are bad. | The error is about one of them, not always the first. |
| Lines end in a carriage return alone, and one starts with a byte that is invalid in its encoding. | The error may name an earlier line. |
| The gateway adds a column to the rows, or replaces a key. | It keeps the first 100 bytes of the latest rows for errors, up to 8 MiB in all. A line beyond ASCII in another `ENCODING` than UTF-8 may be quoted in part, or not at all. |
| A key in binary format is malformed. | The error names no line. |
| Rows that wait for the end of the input pass `--spill-size`. | Error 53400. Load the file in parts. |
| `ON_ERROR ignore` | Each shard sends its own notices, with its own line numbers. `REJECT_LIMIT` needs them if `WHERE` or a trigger has dropped rows too, so with notices off such a `COPY` is refused once more rows than the limit are missing. |
| `ENCODING 'SHIFT_JIS_2004'` or `'JOHAB'` | Refused with 0A000. Convert the input to UTF-8. |
| Other encodings than UTF-8 | The NULL and DEFAULT markers, and defaults in CSV, must be ASCII. |
| A time, other than a shard key, that holds `now`, `today`, `tomorrow` or `yesterday`; the `DEFAULT` option on a reference table | Refused with 0A000. Leave the column out of the list, so that it gets its default. |
| A default that reads a distributed table, the reference table that is being loaded, or a table that it or a `BEFORE` trigger changes and both use; a function in `WHERE` that reads another shard key than the row's | Refused with 0A000. Put the values in the input, or filter it first. |
| The `DEFAULT` option, with a `serial` column or a key that has a default in the column list; a role that may not insert into a `serial` column | The shards number the rows in turn, with a COPY statement for each change of shard. That is as slow as single inserts. Refused with 0A000 if the table has an `AFTER` or statement trigger or a foreign key to itself, or if a `STABLE` function reads what the COPY changes. |
| At `READ COMMITTED`, `STABLE` functions read tables both in a default that shard 0 computes and elsewhere, or while the shards number rows in turn | The COPY holds back commits on those tables for up to a second. If they change after that, and before its last round begins, it gets 40001. `REPEATABLE READ` avoids both. |
| An empty NULL marker in text format, and a computed default that is empty | Refused with 0A000. Use CSV. |
| Binary export of arrays or records of users' types | The type OIDs inside are those of the row's shard. PostgreSQL ignores them when it loads the file. |
| Files and programs on the server | Refused. Use `\copy`. |
