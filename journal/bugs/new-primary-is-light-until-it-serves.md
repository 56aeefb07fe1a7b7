# Failovers at full size became slower

**Found by** a model, timing the main job on many machines: 1.5 and 1.9 s, where 0.6.0 took 1.1.

**Cause.** Primaries had come to outweigh other processes, but only once they served. So a successor was promoted, and its standby attached, at the usual weight beside heavier neighbours.

**Fix.** A node takes that weight from its promotion on, and a standby for the first 2 s of following. After a zone's cut, about 20 successors took 0.66 to 0.71 s at the median from their appointment to serving, in four runs before. In two runs since they took 0.43 and 0.52 s.

**What remains.** PostgreSQL's own processes keep their usual weight through a promotion, and most of the barrier is theirs: a replication slot, a receiver's start, and its switch of timelines.

**Cost.** A standby takes turns from its machine's backends for those 2 s.

**Test.** None times it. `TestOnlyTheLeaderOfASessionOutweighsOthers` covers the weight.
