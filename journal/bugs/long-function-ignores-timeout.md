# Reading a long function took minutes

Found by a model testing inputs at their limits.

## How it showed

`CREATE FUNCTION` with 8,000 variables gave no answer in 12 s under a timeout of 2 s.

## Cause

For each declaration, the reader looked for `COLLATE` or `NOT` up to the end of the body. For each loop it looked as far for `..`. So the time grew with the square of the length.

## Fix

Both searches end with their statement. On a crowded machine that function took 96 s before, and 5.5 s after. Reading a body still heeds no timeout, but its time is in proportion to a body of at most 4 MiB.

## Cost

None.

## Test

`TestLongBodiesAreReadInLinearTime` in `internal/catalog/routine`. Sixteen times the body took 180 times as long before, and takes 25 times.
