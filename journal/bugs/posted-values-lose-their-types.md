# Posted values lose their types

Found by a tester, before any release had it.

**How it showed.** An audit trigger that inserted a `char(n)` value got 0A000 for two rows or more.

**Cause.** [Posts](../posts.md) are stored from arrays of text, whose casts were written by hand. The printer spells `pg_catalog.bpchar` as `char`, which has length 1, and so refused the statement. A domain was also cast to its base type, which `pg_typeof` and overloads can tell.

**Fix.** The casts come from `tree.Cast`, and name the domain. A batch that cannot be rewritten runs row by row.

**Tests.** `calling_posts.sql`.
