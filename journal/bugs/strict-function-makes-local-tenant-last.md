# A strict function that never ran made a local setting last

Found by a model testing the fixes to sessions.

## How it showed

After `SET LOCAL app.tenant = 2`, a `STRICT` function that sets the tenant for the session was called with NULL. PostgreSQL skips it. Sluice kept tenant 2 after the commit.

## Cause

[Reading the code](function-sets-tenant-and-loses-it.md) took every call outside a condition for certain.

## Fix

Custom settings and the search path are now [marked on the backend](guarded-function-loses-tenant.md), and need no reading. For other settings, a strict function is no longer certain. Nor is a call among another's arguments, which PostgreSQL drops if the outer function is strict and has a constant NULL.

## Cost

Those calls now fall under the open bug: a built-in setting that they set to its local value ends with the transaction, as it did before the code was read.

## Test

`TestCodeThatIsNotCalledSetsNothing` in `test/session`.
