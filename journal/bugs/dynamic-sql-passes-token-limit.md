# `EXECUTE` passed the limit on tokens

Found by a model testing inputs at their limits.

## How it showed

A function ran a statement of 80,000 tokens under `--max-statement-tokens 20000`.

## Cause

Calls have a cache of plans of their own, which was never given the limit.

## Fix

It is.

## Cost

None.

## Test

`TestCallsKeepToTheLimitOnTokens` in `test/session`.
