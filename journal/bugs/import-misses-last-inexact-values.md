# An import misses inexact values of its last moment

Open. **Found by** reading, while [values were made exact](../exact-values.md).

**Cause.** Columns whose values would change are looked for when the switch compares the two sides, which is before it stops the writes.

**Idea.** Check the rows that the follower applies, in place of whole tables.
