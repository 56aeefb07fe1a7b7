# A move lent its caller's role, and the superuser's

**Found by** a model testing rights.

**How it showed.** When `sluice` moved a tenant's table, the function of a statistics object queued a deferred trigger, which ran as `sluice`. Another set `search_path`, and the tenant's `cardinality` ran as `postgres`.

**Cause.** `pg_sluice.as_owner` only called a `SECURITY DEFINER` function. What that code leaves behind outlasts it, a plain `SET` too.

**Fix.** It is now a security-restricted operation; see [the rule](../superuser-leaves.md). A row's move must be able to defer checks, so it fails instead if the path has changed.

**Cost.** See there.

**Test.** `TestAMoveLeavesNoTriggerToItsCaller` and `TestAnOwnersSearchPathOutlastsNoWorkForIt` in `test/rights`.
