# Rows that changed shards could swap values in partial, expression and exclusion indexes

**Found by** a model reviewing the feed.

**How it showed.** The update succeeded where PostgreSQL gives 23505 or 23P01, and no subscriber could apply it.

**Cause.** The [test for swaps](swap-stops-subscriber.md) knew only keys of plain columns.

**Fix.** A table's description has SQL for a row's entry in those indexes too, unless they name users' objects other than enums.

**Cost.** Those entries are computed twice for each moved row.

**Test.** `moved_rows_swap.sql`.
