# What do PostgreSQL's own tests find?

A model testing stored code ran files of PostgreSQL 15's regression tests on 2aff9c1d and on a plain 15.18, statement by statement, and distributed each table that it could. An equal error counts as a match. The tests are not in this repository.

| Files | Tables distributed | Match | 0A000 | Differ |
| --- | --- | --- | --- | --- |
| PL/pgSQL, triggers and functions | 160 | 3,206 | 221 | 41, and 10 in the order of notices |
| Queries, with `sluice.gather_memory` at 1 kB | 151 | 1,791 | 32 | 33 |

Most of the 41 list hidden triggers, lose notices or read `pg_cursors`. They have not each been fixed or refused. The 33 seemed to be rows in an order that no query asked for, but for two in which 15.18 is wrong. `aggregates.sql` did not finish, since the plain server closed the connection.
