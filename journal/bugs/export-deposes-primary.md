# An export that filled its primary's link deposed it

**Found by** a model that put each member behind an uplink of 200 Mbit/s with a queue of 30 ms.

**How it showed.** Nine exports of nine ended in 40001, and each rerun deposed the next primary.

**Cause.** The primary's pings queued behind its own rows, 14 ms against 0.2, so it took itself for a member in a slow zone.

**Fix.** Before it hands over, it holds back streamed results for 200 ms and measures again. Counting the bytes sent was the other way, but no count says whether they fill the link. An export loses about 5% of its time while its primary seems slow and a standby seems quick.

**Left open.** WAL is not held back, so a bulk write that fills the link can still cause a handover.

**Test.** `TestPrimaryWhoseExportFillsItsLinkStays` in `test/placement`.
