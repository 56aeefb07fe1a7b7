# The change feed called a user's overload as the superuser

**Found by** a model reading every function that runs as the superuser.

**How it showed.** A consumer's start ran `unnest($1::text[])` as `postgres`, and any role's `public.unnest(text[])` fits that better than the built-in one.

**Cause.** The backends for the gateways' own queries had the clients' default search path.

**Fix.** Every pooled backend of the superuser's logs in with `pg_catalog, pg_temp`.

**Cost.** None.

**Test.** `TestCodeRunsOnlyAsItsOwnerInEveryKindOfWork` in `test/rights`.
