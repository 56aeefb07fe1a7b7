# Long shard keys kept a split's deletion from ending

Found by a tester, by reading, before any release had it.

## How it showed

A table had 5,120 rows with text keys of 250 kB. After a split both halves logged `out of memory (SQLSTATE 54000)` again and again, and stayed at 0%. All that waits for the deletion would have waited for ever.

## Cause

PostgreSQL lists the keys of 512 pages as one value, which may have 1 GB. Long keys lie outside their pages, so the pages did not bound it.

## Fix

For a key of over 256 bytes the list has its hash. So a piece's list stays under 40 MB.

## Cost

A subquery and a comparison for each row, not measured.

## Test

`TestTheDeletionListsLongKeysByTheirHashes`, in `test/split`.
