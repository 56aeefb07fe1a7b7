# Slow exports had all other clients of their gateway refused

**Found by** a model testing under pressure.

**How it showed.** With a spill of 256 MiB and four exports of 80 MB at 100 kB a second, reads by key got no answer in 15 s, and 53300 after 10 s.

**Cause.** The gateway fetched ahead until three quarters of the spill were in use, which is the very level at which it admits nobody.

**Fix.** It fetches ahead only up to half, as it did for idle cursors.

That alone leaves two bad choices for a reader that stalls above half. Failing it after 10 s would hit slow readers too, since a write to a full socket can block that long. Letting all wait would give them every long transfer of a shard for ten minutes. So 8 on each gateway may wait, and [the rest fail](stalled-reader-fails.md) as before.

**Not built.** Admitting transactions whose last result was small, whatever the spill holds. Only work under way can now take the spill to three quarters, and it needs that room.

**Test.** `TestStalledReadersHoldBackNobody`.
