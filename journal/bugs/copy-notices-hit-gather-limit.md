# A COPY whose trigger raised notices got 54000

Found by a model testing limits.

## How it showed

500,000 rows with a notice each failed at the limit for gathered rows.

## Cause

A `COPY` read its shards' answers as a gathering step does, which keeps notices in memory and counts them.

## Fix

They wait in the session's buffer, which spills. Sending them at once could block on a client that reads only after it has written everything.

## Cost

None.

## Test

`TestACopyMayRaiseMoreNoticesThanFitInMemory` in `test/session`.
