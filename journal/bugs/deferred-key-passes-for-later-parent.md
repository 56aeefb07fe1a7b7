# A deferred key passes for a parent that a later trigger makes

**This is open.** The model that fixed [deferred-trigger-finds-keys-immediate](deferred-trigger-finds-keys-immediate.md) saw that its fix causes it.

PostgreSQL checks a deferred key in its turn among the deferred triggers. Sluice now checks it after all triggers that may write its tables, so it accepts a parent that only a later one inserts. No orphan commits. The fix stays, since the old bug failed sound transactions.

`TestADeferredKeyWhoseParentALaterTriggerMakes` in `test/calls` is expected to fail.
