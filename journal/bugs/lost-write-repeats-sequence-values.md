# A lost write of a sequence's page gave values again

Found by a model testing what the manual and the journal admit.

## How it showed

20 committed ids came a second time, and all members stayed healthy.

## Cause

PostgreSQL logs a sequence 32 values ahead, so copies of its page with one position differ. The bounds knew only positions.

## Fix

The page says how many logged values are left, which only falls within one position. A primary watches the files of the sequences that it logs, reads each page as it is written, and keeps the fewest. The scrub does the same, later. A copy or a rewind drops these bounds, since a standby's page has none left and a former primary's may.

## What did not work

Asking for the page after each draw would cost every insert a query. Holding up writes as the guard does reads would cost all of them, since a filter cannot tell files apart.

## Cost

An `inotify` watch for each of up to 1,024 sequences, and a read from the kernel's cache for each write of one.

## Test

`TestLostWriteOfASequenceRepeatsNoValue`. The tester's script reads the damaged file once more, which is gone while the member copies anew, so it was run with that read made optional.
