# A long INSERT with casts takes over a minute to plan

This is a matter of speed, and was left as it is.

**Found by** a model testing SQL, and reproduced by another.

**How it shows.** An `INSERT` of 65,535 rows `($1::int, DEFAULT)` into a reference table with `DEFAULT now()` took 83 s on a crowded machine, and 273 s with a `serial` column. With rows `($1)` it took 2 s and 7 s.

**Cause.** The first guess was a quadratic loop, but a profile shows none. A cast of a parameter keeps the rows from being planned by a sample, so the whole tree is copied and printed several times, and nearly half of the time goes to collecting garbage.
