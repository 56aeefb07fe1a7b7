# A session waited for its own advisory lock

**Still open in part:** in a function or a larger statement, a transaction-level call for a key that the session holds gets 0A000, as does the reverse order. PostgreSQL grants them all.

**Found by** a model reproducing what the manual admitted.

**How it showed.** `pg_advisory_lock(1)` and then `pg_advisory_xact_lock(1)` never returned.

**Cause.** The two levels live on two backends, which PostgreSQL takes for strangers. They cannot share one: it refuses to prepare a transaction that holds one key at both levels, and the session's locks would be lost with any conflict that ends the branch.

**Fix, for the wait.** A [probe](advisory-deadlock.md) that comes straight back from the session's own locks ends the wait with 0A000. It never got an answer before. A lock that was released earlier in the same batch, and only lingers, is still waited for in a larger statement.

**Fix, for a `SELECT` of only the transaction-level call.** If the session holds any lock, the gateway computes the key first. If it is one of the session's, or lingers, the keeper's backend takes it once more, in the mode asked for, and it is lent to the transaction. Unlocks leave it alone. It goes back at the transaction's end or a rollback to an earlier savepoint, and replays and the guard of commits treat it as any session's lock.

That first broke locks on other keys, as a model testing it found (`session-lock-breaks-other-xact-locks`): a key from `unnest` was refused, and one from `pg_backend_pid()` lacked its parameter. Such statements now run as before.

**Fix, for a try in the reverse order.** After a try has failed, the transaction's backend is asked whether it alone holds the key. Then the answer is 0A000, since false would be wrong.

**Fix, for a try in a function or a larger statement.** It gave false. The shards' `pg_try_advisory_xact_lock` is now replaced, and such a statement is told the process id of the session's keeper. After a try has failed, the function looks at the key's holders. If the keeper is one, and no stranger conflicts, it raises 0A000, which no `WHEN OTHERS` catches. The replacement keeps the planner's cost of the built-in function, or a query's conditions would run in another order and lock other keys.

**Not built.** Those functions could also grant a key which the gateway says the session holds. But a cursor would keep that list after an unlock, and grant a lock that a stranger has, which is worse than a false. In the reverse order, the lock would have to pass from the transaction's backend to the session's at the commit, and PostgreSQL gives it to whoever has waited longest.

Three designs for the reverse order were worked out later, and none was built.

| Design | Fault |
| --- | --- |
| The keeper queues for the lock at once, and so gets it as the transaction ends. | Only if no transaction waits already. It can answer nothing meanwhile, so each such lock needs another backend. |
| The transaction's backend takes the lock, and becomes the keeper. | Every end of a branch, a conflict's too, would have to hand its backend to another. |
| A session's lock is a second key, which transaction-level calls check after they have the first. | It covers both orders. But it replaces functions that every such call runs, `pg_locks` and the lock rule would see other keys, and a stranger that waits with the first key blocks the holder's own call. |

**Cost.** A session that holds locks pays a round trip for each such `SELECT`, and a transaction on shard 0 one for each failed try. A statement that may try a lock is sent the session's values, and each try is a call of an SQL function. One that fails while the session holds locks reads the lock table. On a crowded machine, 1,000 tries in one query took 20 ms in place of 8, and 129 ms in place of 11 if all failed. With a lock of the session besides, they took 1.4 s.

**Tests.** `TestATransactionLocksAKeyThatItsSessionHolds`, `TestAReplayIsLentItsAdvisoryLockAgain`, `TestASessionsAdvisoryLockLeavesOtherKeysAlone`, `TestATryGivesFalseOnlyForAStrangersAdvisoryLock` and `TestASessionDoesNotWaitForItsOwnAdvisoryLock` in `test/schema`. `TestATryOfASessionsOwnAdvisoryLockAtTheOtherLevel` is expected to fail.
