# Cursors' unread rows lay outside the buffer

Found by a model testing limits.

## How it showed

6,000 open cursors of 200 kB took 1,425 MiB, while `buffer_bytes` was 0.

## Cause

A shard sends a call's first rows without credit. They waited in the call's inbox, and a call that had ended was not among the six that a session may have running.

## Fix

Whenever a portal starts, those whose rows have all arrived are moved into the buffer, with what their merges hold. An idle session's remaining rows follow after 100 ms. Charging each inbox would have counted the bytes, but could not have spilled them.

## Cost

One copy of those rows. The piece that a portal last read stays outside the buffer.

## Test

`TestUnreadRowsOfCursorsAreInTheBuffer` in `test/session`.
