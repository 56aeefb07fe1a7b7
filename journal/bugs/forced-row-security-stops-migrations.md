# Forced row security stopped ordinary migrations

Found by a model testing rights.

## How it showed

Under `FORCE ROW LEVEL SECURITY`, the owner's `ALTER COLUMN ... TYPE` and `ADD COLUMN ... serial` got 42501.

## Cause

Repairs turn `row_security` off so as to miss no row, and PostgreSQL then fails any statement that a policy would apply to.

## Fix

The flag is lifted within the repairing transaction, together with [triggers](add-serial-fires-trigger.md).

## Cost

None.

## Test

`TestRepairsFireNoTriggerAndPassRowSecurity` in `test/schema`.
