# Speed gaps outside the main job

The main job uses a dozen statements, and everything had been tuned on those. This entry looks for the SQL that is slow because nobody had timed it.

## Method

[The program](gaps) loads three small schemas that Sluice had not seen: an issue tracker with `uuid` keys, a store of readings with text keys, and a social feed. They have 820,000 rows, and tenants and devices are drawn by Zipf 1.1. One client runs each case on each server in turn, for a round that warms up and three that count, with new values in every round. Each server's rows and counts must add up to PostgreSQL's digest, and after writes so must the scratch tables. None differed.

Sluice had 4 shards of one member, and Citus 13.2 had 4 workers with repartition joins on. Both used PostgreSQL 15, without TLS. The servers and the client shared 3 cores of a machine whose other cores and disk were busy (load average 50 to 120 on 32). Round trips were slow and uneven, and differences under a third mean nothing. With so few cores, scans gain little from sharding.

## What was changed

| Gap | Cause | Design |
| --- | --- | --- |
| 1,000 rows with a serial key, 180 times PostgreSQL's time; `UPDATE ... FROM (VALUES ...)` | Only an `INSERT` with constant keys was spared the parser. | Any long `VALUES` is planned as its first row and one row of parameters, which is repeated when a step is printed. That replaced the special case. |
| A batch with a serial key, 55 times | Two round trips for each statement. | The rows of consecutive statements are evaluated in one trip, under a savepoint. If a value is bad, each runs alone, so the error comes in its place. Caching sequence values in the gateway would also help a lone `INSERT`, but [was ruled out](sequences.md). |
| Batches at `READ COMMITTED`, 25 to 40 times | A round trip at each change of shard. | Plain inserts see no snapshot, and keyed reads wait for nothing, so each kind goes in one wave. We had overlooked foreign keys: a check could run before an earlier insert's wait had ended, and fail wrongly. Those tables go one shard at a time. |
| Reads with a Sync each, 25 times | Each batch waited for the one before. | The session runs the reads that have already arrived on one snapshot, and hands each its result as its messages are handled. On anything but success they run alone. A shard that is down can thus delay reads before its own. Joining the batches into one transaction was only reasoned about: it would have touched replay, ids and the boundary. |
| Literals in new places, trace comments, long `IN` lists, 4 to 11 times | Every statement was new to the plan cache, to shard 0 and to the backend. | More constants become parameters, and comments at the ends are dropped. |
| `= ANY` and `unnest` | Every shard got the whole array, or the rows visited a backend first. | The gateway divides the arrays. |
| A lookup through another table | The second step asked all shards. | The proof that routes by constants also runs from gathered columns. At 4 shards that saves 3 requests of 5 and little time; the saving grows with the cluster, which was not measured. |
| `DISTINCT ... ORDER BY`, and sorting `char(n)`, as sysbench does | A final step on a backend. | The merge does both. |

We had ruled out turning `IN (...)` into an array, because types resolve differently: `real IN (16777217)` rounds its items, and an array column has no array type. The planner knows the column, so it now confirms each list, and the shape goes back to single items if it cannot. A backend plans for a long array each time, since its cached plan would compare every row with each element in turn.

One guess was wrong. We meant to cut the gateway's own work for an ordinary statement, and found little to cut. With 64 sessions on `bench point` and `write`, prepared and literal, the gateway took 27 to 72 µs a statement of the servers' 60 to 390. The session, the lexer, the plan cache and the executor together had 11 to 17% of that, allocation and collection 6 to 7%, and system calls 39 to 46% (one profile each). That code was left alone.

## What is left

| Gap | Bound |
| --- | --- |
| Upserts and updates in a `READ COMMITTED` batch; savepoints; writes with a Sync each | One trip or commit for each statement. A write that waits for a lock must finish before the next takes its snapshot. |
| Long statements that are no list: chains of `OR`, `CASE`, calls in `VALUES` | The tree. Of the gateway's time, parsing takes a quarter, and walking, cloning and comparing two fifths. Citus is 2.5 to 3 times as fast. |
| A lone `INSERT` with a default key | A trip for the key, and for a sequence a commit on shard 0 too. |
| Many groups, `count(DISTINCT)`, medians, `INSERT ... SELECT` off the key | Gathered rows travel as text, and twice. |
| A cursor that is closed early | The shards run ahead until their windows and sockets are full. |
| DDL | About 40 ms a statement, and 48 with 200 tables. It was not profiled. |
| pgbench's TPC-B and sysbench's `oltp_read_write`, 4 clients | 420 transactions a second against Citus's 590, with 27% restarted, and 86 to 162 against 148 to 189, before the merge above. Citus runs them at `READ COMMITTED`, without a shared snapshot. |

## Figures

Milliseconds for one step: the median round, and the range. "Before" is `86e070d` and "after" is `027d22c`, which has other changes too. Portals with a row limit were not timed apart from cursors.

| Case | PostgreSQL | Before | After | Citus |
| --- | --- | --- | --- | --- |
| point, prepared | 0.17 (0.17–0.23) | 0.84 (0.7–1.1) | 0.84 (0.68–0.86) | 1.1 (0.88–1.3) |
| point, unnamed | 0.18 (0.16–0.23) | 0.71 (0.61–0.72) | 0.69 (0.55–0.87) | 0.96 (0.72–1.3) |
| point, described first | 0.29 (0.27–0.29) | 1.3 (1.2–1.3) | 1.2 (1.1–1.4) | 0.74 (0.71–1) |
| point, literal | 0.18 (0.16–0.2) | 0.53 (0.52–0.59) | 0.45 (0.4–0.51) | 0.61 (0.6–0.66) |
| point, literal with a new comment | 0.17 (0.15–0.18) | 1.6 (1.4–1.6) | 0.53 (0.45–0.54) | 0.63 (0.61–0.67) |
| point, unnamed with a new comment | 0.17 (0.16–0.18) | 1.3 (1.3–1.5) | 0.4 (0.39–0.41) | 0.56 (0.53–0.58) |
| point, new shape | 0.18 (0.14–0.22) | 1.3 (1.2–2.1) | 1.1 (1.1–1.2) | 0.51 (0.51–0.52) |
| point, key is an expression | 0.14 (0.14–0.16) | 0.89 (0.79–0.97) | 0.81 (0.68–0.87) | 0.8 (0.69–0.81) |
| point, off the key | 0.13 (0.12–0.15) | 0.86 (0.8–0.89) | 0.75 (0.7–0.83) | 0.99 (0.98–1) |
| 500 reads, one Sync | 4.1 (3.6–4.3) | 8.7 (7.7–11) | 7.3 (6.9–9.6) | 181 (157–189) |
| 500 reads, READ COMMITTED | 5 (4.9–7.1) | 188 (184–188) | 9.3 (8.4–9.4) | 201 (160–205) |
| 500 reads, a Sync each | 9.8 (7.1–13) | 247 (178–260) | 13 (13–15) | 225 (192–284) |
| IN, 2 to 30 literals | 0.25 (0.21–0.28) | 0.89 (0.76–0.94) | 0.78 (0.72–0.92) | 0.99 (0.98–1.2) |
| IN, 100 to 500 literals | 1.2 (1.2–1.5) | 5.3 (4.7–5.5) | 1.3 (1.3–1.3) | 2.6 (2.3–2.8) |
| IN, 5,000 literals | 14 (12–17) | 40 (33–46) | 11 (8–25) | 24 (19–33) |
| ANY, 20 keys | 0.19 (0.17–0.22) | 0.79 (0.76–1) | 0.66 (0.63–0.8) | 0.94 (0.93–1.1) |
| ANY, 5,000 keys | 8.2 (5.9–8.9) | 16 (15–18) | 9.5 (7.7–11) | 19 (17–19) |
| ANY, 2,000 literals in ARRAY | 4.6 (4.6–5.2) | 9.1 (8.4–11) | 9.3 (9.3–9.5) | 14 (14–15) |
| IN, 1,000 pairs | 25 (25–33) | 76 (73–95) | 56 (52–62) | 71 (65–83) |
| OR, 500 to 1,000 pairs | 24 (21–27) | 166 (158–238) | 236 (169–365) | 75 (68–96) |
| UNION ALL, 50 to 100 reads | 3.2 (2.5–3.4) | 26 (24–31) | 28 (24–35) | 53 (39–58) |
| DISTINCT and ORDER BY | 0.27 (0.23–0.28) | 1.7 (1.6–2.1) | 1.2 (1–1.7) | 1.8 (1.6–2) |
| join with unnest, 500 keys | 1.9 (1.8–2) | 4.2 (3.8–4.5) | 3.8 (3.3–4.1) | 5.2 (5–5.5) |
| top 20 | 0.21 (0.2–0.24) | 1.1 (0.99–1.2) | 0.99 (0.93–1) | 1.5 (1.3–1.5) |
| top 20 at offset 5,000 | 6.6 (5.7–7.9) | 19 (17–20) | 19 (16–22) | 38 (37–40) |
| 3 groups | 42 (39–57) | 31 (29–34) | 33 (28–35) | 23 (22–38) |
| 7 groups of 700 rows, literal | 0.67 (0.57–0.73) | 7.5 (6.8–8.1) | 1.7 (1.7–1.8) | 1.7 (1.7–1.8) |
| 5,000 groups | 75 (73–136) | 107 (98–114) | 84 (69–86) | 57 (46–65) |
| top 10 of 200,000 groups | 218 (177–263) | 545 (517–755) | 504 (455–636) | 450 (368–499) |
| count(DISTINCT) | 41 (40–41) | 67 (53–67) | 40 (37–49) | 22 (20–24) |
| median | 141 (140–200) | 510 (452–583) | 582 (469–649) | 350 (296–368) |
| window on the key | 314 (200–324) | 136 (125–251) | 113 (112–140) | 105 (96–127) |
| window off the key | 264 (247–476) | 546 (525–598) | 569 (539–757) | 677 (661–1123) |
| colocated and reference join | 76 (72–81) | 55 (42–57) | 56 (47–71) | 54 (53–57) |
| lookup through another table | 0.15 (0.15–0.16) | 1.5 (1.4–1.6) | 1.3 (1.2–1.4) | refused |
| feed: join off the key | 0.7 (0.56–2.4) | 2.8 (2.6–4.1) | 2.5 (2.5–2.7) | 929 (one round) |
| feed: IN subquery | 0.53 (0.49–0.62) | 2.9 (2.4–2.9) | 2.5 (2.3–2.5) | 46 (38–46) |
| feed: lateral | 0.39 (0.36–0.5) | 3.7 (3.2–4.5) | 3 (2.4–3.8) | refused |
| feed: left join | 0.3 (0.3–0.35) | 3.1 (2.6–3.4) | 2.7 (2.4–3.5) | refused |
| feed: scalar subquery | 0.29 (0.24–0.58) | 1.8 (1.5–3.7) | 1.9 (1.6–2.7) | refused |
| followers: join off the key | 0.46 (0.38–7) | 2.7 (2.4–7.7) | 2.6 (2.2–2.8) | 1293 (one round) |
| friends of friends | 0.95 (0.76–18) | 6 (5.6–8.7) | 4.7 (4.3–5.6) | 3478 (one round) |
| large join off the key | 53 (53–164) | 115 (79–124) | 91 (79–102) | 2161 (one round) |
| cursor, 10 rows at a time | 70 (70–76) | 69 (68–80) | 69 (61–88) | 460 (348–627) |
| cursor, 10,000 rows at a time | 448 (444–483) | 244 (242–255) | 238 (228–246) | 570 (459–715) |
| cursor, closed after 10 rows | 1 (0.79–1) | 13 (13–16) | 12 (12–13) | 453 (one round) |
| value of 8 MB | 33 (25–35) | 75 (51–80) | 63 (54–77) | 87 (76–91) |
| write 1 row | 0.58 (0.52–0.82) | 2.6 (2.4–2.8) | 2.4 (1.9–2.7) | 1.7 (1.4–1.8) |
| write 1 row with a serial column | 0.6 (0.56–3.9) | 3 (2.4–3.5) | 2 (1.7–2.2) | 1.5 (1.2–1.7) |
| write 1 row with a serial key | 0.55 (0.48–0.7) | 4.9 (4.7–5.3) | 4.1 (3.7–6) | 1.5 (1.4–2) |
| write 500, one Sync | 7.4 (6.5–8.4) | 12 (10–13) | 11 (11–13) | 453 (421–544) |
| write 500, READ COMMITTED | 4.5 (4.4–8.1) | 108 (100–111) | 8.3 (6.6–8.7) | 132 (106–141) |
| write 500, a Sync each | 183 (132–190) | 813 (633–854) | 679 (541–798) | 348 (337–415) |
| write 500 with a serial column | 6.3 (4.3–7.7) | 15 (12–17) | 13 (12–15) | 414 (304–464) |
| write 500 with a serial key | 5.9 (3.1–6.9) | 329 (223–352) | 19 (13–57) | 434 (401–446) |
| write 500 upserts | 13 (7.7–21) | 16 (9.3–27) | 15 (8.6–16) | 221 (184–267) |
| write 500 upserts, READ COMMITTED | 8.3 (7.1–9.5) | 170 (102–227) | 116 (115–170) | 153 (119–180) |
| write 500 in one Query | 7.9 (5.1–8.9) | 11 (11–15) | 11 (8.7–15) | 135 (125–179) |
| write 100 with savepoints | 3.1 (2.9–3.6) | 52 (51–61) | 47 (44–49) | 86 (83–105) |
| write VALUES, 10 rows of parameters | 0.42 (0.41–0.51) | 4 (3–4.2) | 4.3 (3.3–4.3) | 5.2 (4.9–5.4) |
| write VALUES, 1,000 rows of parameters | 5.2 (4.9–6.6) | 16 (11–25) | 14 (12–17) | 25 (23–25) |
| write VALUES, 1,000 upserts, RETURNING | 7.5 (6.4–9.6) | 17 (14–17) | 18 (16–20) | 23 (22–26) |
| write VALUES, 1,000 DO NOTHING, RETURNING | 7.9 (5.8–8.2) | 26 (25–39) | 22 (22–34) | 25 (25–28) |
| write VALUES, 50 to 150 literal rows | 1.3 (1–2.2) | 6.2 (6.2–6.5) | 8.4 (6–8.6) | 7.2 (6.7–11) |
| write VALUES, 5,000 literal rows | 26 (22–29) | 38 (38–48) | 53 (38–58) | 103 (89–106) |
| write VALUES, 2,000 rows with calls | 15 (12–18) | 83 (73–152) | 92 (90–115) | 37 (33–39) |
| write VALUES, 1,000 rows with a serial key | 3.2 (2.8–4.7) | 587 (545–754) | 19 (14–20) | 17 (16–18) |
| write unnest, 10 rows | 0.62 (0.58–0.69) | 6.2 (5.8–7.7) | 4.8 (4.6–5.3) | 5.4 (5.4–5.5) |
| write unnest, 5,000 rows | 27 (21–28) | 40 (38–42) | 27 (25–28) | 32 (29–34) |
| write UPDATE from 1,000 literal VALUES | 10 (9.3–14) | 51 (44–71) | 22 (18–23) | 22 (21–24) |
| write UPDATE with CASE, 500 to 1,000 rows | 12 (10–13) | 88 (84–107) | 106 (85–121) | 32 (30–33) |
| write SELECT, colocated | 202 (150–221) | 125 (115–136) | 127 (109–161) | 105 (91–107) |
| write SELECT, off the key | 107 (103–131) | 346 (277–346) | 301 (266–313) | 173 (163–203) |
| write UPDATE and DELETE on all shards | 4.4 (4.2–5.1) | 19 (17–21) | 17 (17–18) | 17 (15–20) |
| write a reference table | 0.49 (0.47–0.59) | 4.6 (4.6–7.2) | 4.6 (4.4–9.1) | 5.1 (4.6–5.3) |
| write COPY, 10 rows | 0.63 (0.51–0.76) | 4.9 (4.8–5.5) | 5.2 (4.4–5.7) | 4.9 (4.8–5.2) |
| write COPY, 100,000 text rows | 86 (75–112) | 91 (91–104) | 101 (74–136) | 142 (123–218) |
| write COPY, 100,000 CSV rows | 125 (76–136) | 97 (71–100) | 99 (73–101) | 194 (137–209) |
| write COPY, 100,000 binary rows | 56 (35–72) | 81 (80–116) | 79 (62–111) | 138 (131–138) |
| write COPY, 10,000 wide CSV rows | 69 (68–82) | 84 (77–94) | 89 (78–149) | 126 (110–148) |
| write COPY, 20,000 rows with a serial key | 42 (39–43) | 107 (70–153) | 94 (66–154) | 45 (45–52) |
| write a value of 4 MB | 38 (34–38) | 85 (62–121) | 86 (79–90) | 97 (84–114) |
| write a literal of 4 MB | 69 (61–72) | 251 (212–286) | 127 (84–197) | 123 (119–130) |
| SET LOCAL of a new value, and a read | 0.27 (0.25–0.37) | 1.5 (1.4–1.6) | 1.4 (1.2–1.6) | 1.3 (1.2–2.1) |
| set_config of a new value, and a read | 0.26 (0.25–0.29) | 1 (0.92–1.1) | 0.96 (0.89–0.97) | 0.85 (0.84–0.89) |
| SET search_path, and a read | 0.37 (0.36–0.41) | 1.9 (1.8–2.2) | 1.9 (1.7–2.1) | 0.99 (0.98–1) |
| SELECT 1 | 0.12 (0.11–0.13) | 0.39 (0.38–0.4) | 0.36 (0.34–0.38) | 0.12 (0.11–0.12) |
| connect and read | 9.1 (7.5–14) | 4.3 (4.1–4.7) | 4.2 (4.1–4.7) | 21 (21–22) |
| DDL: create, alter and drop 20 tables | 122 (103–132) | 2452 (one round) | 2429 (one round) | 1185 (1164–1286) |

In a later run, connecting and reading took Sluice 3.7 (3.4–3.7) ms without TLS and 5.2 (4.8–5.3) with it.
