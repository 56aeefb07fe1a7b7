# The wait for a split used up the time for retries

**Found by** the gate, three times, in `TestARowMovesBackWhileASplitHasLeftItsCopy`. All three runs had code without either fix below.

**How it showed.** An update that had waited for a split's deletion got 40001, "the schema has changed", in its second attempt.

**Cause.** The first attempt met an old copy and started the clock. The second waited. Only the refusal of its snapshot started the clock again, and a statement that takes its snapshot after the wait gets none. If the split's last change of the catalog then overtook it, no time was left. With each retry logged, 2 of 15 runs on busy cores showed that order of events.

| Fix | Finding |
| --- | --- |
| The first attempt's error says that the next will wait | Tried first, and enough for that test. But any other failure can start the clock too. The first half's refusal does, and the second half may end much later, just before the catalog changes. |
| The gateway stops the clock whenever a statement may wait | Not built. It cannot tell whether one does, and so would retry without end during a split. |
| **The shard's answer says that it has waited** | Chosen, as `Done.Swept`. It holds however the request ends, and replaces a failure on the wire and two causes of restarts. |

A shard that fails over during the wait gives no answer. If the clock has run out by then, the client gets 40001.

**Cost.** One bit in an answer.

**Test.** `TestAnAnswerTellsOfTheDeletionThatItsRequestHasWaitedFor` in `internal/shard/core`, and `TestTheWaitForASplitUsesNoTimeForRetries` in `internal/gateway/txn/attempt`.
