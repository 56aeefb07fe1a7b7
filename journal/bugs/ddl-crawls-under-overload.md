# DDL crawls on an overloaded machine

**Fixed for nodes that may raise a priority,** as the packaged ones may. For others it is open.

**How it shows.** Five runs of `sluice verify` shared eleven cores with other clusters and a whole test suite, and each made 30 to 40 transactions a second in its first four minutes. In that time 19 migrations and truncations waited over 40 s for a reply, and up to 62 s, which `connection` takes for a hang. No other statement did. At 70 to 120 transactions a second the longest such waits were 18 to 34 s.

**Cause.** Changes of the schema take turns, and three of the checker's clients make them, so each waits for two others. The record shows them ending in turn, 3 to 30 s apart. A split's deletion holds them all up too. A turn is slow in proportion to the crowd. On four cores, a session's first `ADD COLUMN` took 0.4 s, and 3.3 to 4.6 s beside 48 spinning processes. Its later statements took 40 ms, and 0.5 to 1.4 s. The first is dear because DDL that may run users' code needs a backend on which no other session has run any, and that plans Sluice's own functions anew on every shard. Three such turns at a fortieth of a processor make the 50 s.

Under three times the main job's capacity, DDL took 2 to 4 s, with its wait for admission. It no longer waits there.

**Fix.** All DDL waits for the holder of the schema's lock, yet that got no more of a processor than anybody. Its backends now weigh as much as nine processes, until a second after each request began (`cores/favour.go`). So an index build gains only that second.

| On four cores, one run each | Before | After |
| --- | --- | --- |
| Beside 48 spinning processes: a session's first `ADD COLUMN`, s | 3.4; 2.2; 2.2 | 1.2; 0.9; 0.9 |
| … its first `TRUNCATE` | 1.5; 1.9; 1.5 | 0.9; 0.8; 0.6 |
| `sluice verify --faults none` beside 40: the longest wait of DDL, and of an export | 32, 27 | 22, 21 |
| The same beside 100, at 13 transactions a second | 63, 30 | 36, 46 |

DDL still queues, and its dozens of round trips are as slow as any. The check's limit stays at 40 s.

**Why not a warm backend.** A cold turn takes about 60 ms of each shard's processor, and its profile is flat: no function has 7%. Sluice's part must see the transaction's own changes, so it cannot run on another backend. Warming one ahead would spend the same time, and under steady DDL be no sooner.

**Test.** `TestAFavourEndsByItself`. No test times DDL.
