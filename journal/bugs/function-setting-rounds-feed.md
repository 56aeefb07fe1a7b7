# A function's setting rounded the feed's values

**Found by** a model reviewing the feed.

**How it showed.** A function with `SET extra_float_digits = 0` stored 1234567, and the feed had 1234570.

**Cause.** The capture prints a row under the writer's settings, and did not pin this one.

**Fix.** It pins that, and `quote_all_identifiers`, which changes `regclass` and its kin. No other output function of a built-in type has a setting left. A row filter is kept as text, so it is now printed and read under fixed settings too.

**Cost.** Two more `SET` clauses for each published row. The six before them took 2.7% of a shard's time in [a profile](../change-feed.md). On a busy machine, 50,000 inserted rows took 1.1 and 1.3 s before, and 1.5 and 1.3 s after.

**Test.** "a writer's settings change no value and no filter" in `test/feed/testdata/messages.sql`.
