# DDL crawls on an overloaded machine

**This bug is open.**

**How it shows.** Five runs of `sluice verify` shared eleven cores with other clusters and a whole test suite, and each made 30 to 40 transactions a second in its first four minutes. In that time 19 migrations and truncations waited over 40 s for a reply, and up to 62 s, which `connection` takes for a hang. No other statement did. At 70 to 120 transactions a second the longest such waits were 18 to 34 s.

**Cause.** Changes of the schema take turns, and three of the checker's clients make them, so each waits for two others. The record shows them ending in turn, 3 to 30 s apart. A split's deletion holds them all up too. Why one turn takes so long was not profiled. We suspect the page guard: each read and each question for a length waits until the node gets a processor, which made a load and a vacuum four to five times slower on such cores.

**Not done.** The check's limit stays at 40 s.
