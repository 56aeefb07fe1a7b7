# After a deadline, the next request used the kept id

Found by a model following the manual as a new team would.

## How it showed

asyncpg cancelled an `INSERT` that it was still preparing, and its pool kept the connection. Another customer paid under the same id, which the first then read as `committed`.

## Cause

Only Execute used up an id. And the documented loop did not say to close a connection whose request has given up.

## Fix

A cancel that stops the Parse, Bind or Describe of a writing statement uses up the id. Other errors there do not, since a pipeline predicts ids from what it executes. A cancel that finds the session idle cannot either: the driver would not read the announcement before its next request notes the id.

So the loop in docs/production.md, and the three examples, close the connection when a deadline passes.

## Cost

A new connection after each missed deadline.

## Test

`TestAWriteThatIsCancelledWhilePreparedUsesItsID` in `test/session`.
