# A cursor's times shifted, or swapped day and month

Found by a model testing drivers.

## How it showed

Under `DateStyle` SQL in Kolkata, a binary `FETCH` was 3.5 hours off. After `SET DateStyle`, text kept the old style, and binary had day and month swapped.

## Cause

Rows were made as text at `DECLARE`, and converted by reading that text under the present settings. `IST` reads back as Israel's. A sibling: once a first binary `FETCH` had started the cursor anew, later ones in text came in binary.

## Fix

A portal remembers the formats in which its rows are carried. Under a style other than ISO, the columns whose text depends on settings are carried in binary. After a change of such a setting, text is read under the old one and written under the new. Only columns that need it are converted. Portals with a row limit go the same way.

## Cost

A round trip for each fetch under a style other than ISO, and two after a change of setting.

## Test

`TestCursorsFollowSettings` in `test/session` compares with PostgreSQL.
