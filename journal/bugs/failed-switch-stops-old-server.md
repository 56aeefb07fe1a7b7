# A refused switch left both sides without writes

**Found by** a model testing imports.

**How it showed.** The cluster refused the switch's last transaction, and the old server stayed fenced.

**Cause.** Any error there was taken for one that may have committed.

**Fix.** An error from the server that is no fault lifts the fence. Turning the triggers on is also rehearsed before writes stop.

**Cost.** One more change of the schema, which is rolled back.

**Test.** `TestASwitchThatTheClusterRefusesLetsTheWritesGoOn` in `test/movein`.
