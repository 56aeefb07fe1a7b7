# Reruns with new ids stormed at a hot row

**Found by** a model testing the limits.

**How it showed.** 300 sessions had 8 to 9 restarts for each commit if a rerun drew a new id, and 0.8 if not.

**Cause.** A rerun was known by its first statement's keys too, so it lost its place in the row's queue.

**Fix.** A row that two runs of the same text have lost, with different keys, keeps its place. There are now about two restarts for each commit. Going by the text alone gave one, but [made strangers wait](next-transaction-waits-for-lost-row.md).

**Cost.** Another transaction of that text, after two such 40001s, may queue for a row that it does not want, for up to a second.

**Test.** `TestRerunQueuesFirstForTheRowThatItLost` in `internal/gateway/txn/attempt`.
