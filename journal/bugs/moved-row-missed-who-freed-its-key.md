# A moved row's transaction missed whoever had freed its new key

**Effect.** At `REPEATABLE READ`, an `UPDATE` gave a row a shard key that another transaction had just freed by a delete. Its later statements did not see that transaction's other writes, against the lock rule. It was never released.

**Cause.** The ledger had the delete as a possible holder, and had the WAL examined. The step that stores arriving rows was declared `NoCode`, so the examination looked only for the transaction's own xid. But that step has an exception handler, to hide a key from those who may not see it, and so writes under a subtransaction's xid. It was cleared.

**Fix.** The step says `Nests`. `AnyCode` was tried first, and made unrelated DDL restart it. `TestEveryWayToStoreAKeySeesWhoFreedIt/new_shard_key` found it, and fails without the fix. The feature's own tests had not included that package.
