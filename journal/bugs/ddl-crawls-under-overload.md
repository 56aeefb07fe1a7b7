# DDL crawls on an overloaded machine

**This bug is open.**

**How it shows.** Five runs of `sluice verify` shared eleven cores with other clusters and a whole test suite, and each made 30 to 40 transactions a second in its first four minutes. In that time 19 migrations and truncations waited over 40 s for a reply, and up to 62 s, which `connection` takes for a hang. No other statement did. At 70 to 120 transactions a second the longest such waits were 18 to 34 s.

**Cause.** Changes of the schema take turns, and three of the checker's clients make them, so each waits for two others. The record shows them ending in turn, 3 to 30 s apart. A split's deletion holds them all up too. A turn is slow in proportion to the crowd. On four cores, a session's first `ADD COLUMN` took 0.4 s, and 3.3 to 4.6 s beside 48 spinning processes. Its later statements took 40 ms, and 0.5 to 1.4 s. The first is dear because DDL that may run users' code needs a backend on which no other session has run any, and that plans Sluice's own functions anew on every shard. Three such turns at a fortieth of a processor make the 50 s.

Under three times the main job's capacity, DDL took 2 to 4 s, with its wait for admission. It no longer waits there.

**Not done.** Sluice's own part could run on a backend that keeps its plans. The check's limit stays at 40 s.
