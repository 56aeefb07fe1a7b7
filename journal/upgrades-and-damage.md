# Other programs, other libraries and lost files

Times are single runs on a 32-core machine that was busy with other work.

## The snapshot format

15.20 ends an overflowed snapshot with `sof:1 sxcnt:0 rec:0`, where 15.18, 16.14, 17.10 and 18.6 have no `sxcnt`. No shard served on it. The old check ran at the start of a term, too late for a standby, and had no subtransactions, so it could not see the misreading that destroys rows.

| Option | Why or why not |
| --- | --- |
| A table by version, or a list of endings to try | The next release would break it again. |
| Prove on the member's own server | A standby cannot run a transaction that has subtransactions. |
| **Have a scratch server export a snapshot while 100 subtransactions run, and copy its ending** | Chosen. It costs an `initdb`, 0.6 to 0.8 s, once for each member and program: the result is kept under the program's SHA-256. |

The proof imports a built snapshot over one large and one small running transaction and a hidden committed one, commits them, and counts the rows again. Given `sof:0` it shows the hidden rows and loses all 102 running ones, which a test checks.

## Upgrades

The obvious order, restart and then prove, turns a bad package into an outage: both standbys restart and fail, and the primary commits nothing. So a member proves the new programs while the old ones run. For those to go on working, `plpgsql` and `libpqwalreceiver` are preloaded.

Two first attempts were wrong. The primary asked whether a standby *had noticed* the upgrade, and so could go first; now the standby looks at the file when asked. And the program's change time stood for its identity, until a new hard link to it restarted a cluster; now its inode and modification time do.

Copying 15.20 over a copy of 15.18 under the ticket sale (2 shards, 1,000 statements/s) restarted all of a shard in 10 s, with one switch, no refusal and every invariant intact.

## Recovery

`ignore_invalid_pages` was used because a promotion leaves its position in the control file, so that a restart as a standby declared consistency too early. It stayed on in ordinary standbys too. Replaying with it and restarting without would still hide a real missing page. Clearing the position gives plain crash recovery, at the price of knowing one offset, which is checked against `pg_controldata` first.

17 and 18 keep two-phase state files newer than the starting checkpoint, and then skip their PREPARE records. Reacting to PostgreSQL's warning would race with replay, so the files are removed before the start. Without that, both tests in `recovery_test.go` lose the transaction on 17.

## Collations

Refusing a member whose library differs would leave no way to upgrade a system: rebuilding needs a primary on the new library. So such a member leads last, and rebuilds before it serves. It does that once prepared transactions [are resolved](bugs/upgrade-in-doubt-reindex-hang.md), since they hold locks that `REINDEX` needs, and [gives up an index](bugs/upgrade-reindex-search-path.md) that cannot be rebuilt. It records its versions for unused collations too, or an index made later would carry the old number.

PostgreSQL records no version for `upper`, `lower` and the like. The C library's version would miss a distribution's backports, and musl has none, so the node keeps a digest of what the library answers for every character. The postmaster loads the locale itself, or an upgrade would give later backends another under a running primary. Which functions ask about letters cannot be listed safely, so every expression that does more than compare is rebuilt.

## Damage

A client can raise any SQLSTATE and text, so neither may start a copy. The log is now verbose, and an error counts only with a source location in PostgreSQL's storage code. Faults that replication would carry to every member, such as a missing TOAST chunk, do not count: a copy would not mend them.

A missing file is not always an error. Replay makes it anew with empty pages, and the table then reads as shorter. A saved list of files would misjudge restored copies and tables whose creation a power loss undid. Instead each checkup lists the files, and a relation whose catalog row is older than the previous list must still have the same ones; the first list is taken before replay. The first version condemned every new cluster, because `CREATE DATABASE` copies its template's old xids. Since a false alarm on all members would stop a shard, a changed file must also have empty pages.

A member that PostgreSQL cannot recover used to block the election after a full restart. It now counts as the one lost disk. The simulation found the case that must still wait: beside an empty member, the damaged one may hold the only copy of a write.

## Files that shrink

A file cut at a page's end is a smaller table to PostgreSQL, and vacuum cuts files in just that way. All options but the last were only reasoned about.

| Option | Why not |
| --- | --- |
| Compare with `pg_class.relpages` | It is 0 until the first vacuum, and a crash between a truncation and its update would condemn all three members at once. |
| Turn vacuum's truncation off | Only table by table before 18, and space would never come back. |
| Compare with the other members | A shard of one has none, and their sizes differ by empty pages. |
| Save sizes every few seconds | A loss of power takes back unsynced growth, on all members at once. |
| **Save synced sizes after each checkpoint, and ask the WAL why a file has shrunk** | Replay restores whatever came later, so one measurement for each checkpoint is enough. |

A dropped relation is excused by the catalog, which is cheap. Anything else needs a record since the measurement's checkpoint, which `pg_waldump` looks for from the newest segment back. The same rule covers two-phase files and the commit log. If that WAL is gone the file is excused, since a false alarm would come on every member. The suspects are saved before replay, which may make a file long again with empty pages.

A node that dies between a checkpoint and its measurement has only the one before, and the [WAL makes up for that](written-pages.md). Zeroed pages within a file take a scan of all data, which came later: see [damaged-file](bugs/damaged-file.md).

## Rewinding while a member is away

A deposed primary could give up its data only while the third member confirmed that it had the log, so a second fault made it copy beside its old data. Rewinding a local clone would still read the whole shard. But no confirmation is needed: if a term has served whose timeline this member never reached, its barrier went through the two others. The simulation passes 100,000 schedules with that rule, and loses a write at seed 904 with `<=` in place of `<`. A rewind that cannot reach the primary also no longer discards the data.

## A copy that hung

Two of three clusters with TLS never finished their first copy on 16 and 17. The node relays in TLS records of up to 16 KiB, where PostgreSQL sends 8. As we read it, libpq leaves the end of a larger record in OpenSSL's buffer and waits for the socket. With writes cut to 8 KiB, ten of ten runs passed.
