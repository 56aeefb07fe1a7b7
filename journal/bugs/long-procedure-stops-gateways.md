# Much stored code stops the gateways at each change of the schema

Found by a model that tested clients at ten times their usual size. The worse half came with [exact values](../exact-values.md), and 0.6.0 has the rest.

**How it showed.** After one procedure of 1,500 inserts had been stored, each `CREATE FUNCTION` stopped all statements on the other gateways for 44 s. With 100 functions of 30 statements, a `TRUNCATE` stopped them for 1 to 2 s.

**Cause.** Such a change derives all functions again. For each statement that calls, three steps searched or copied its function's whole body, and two parsed the statement anew.

**Fix.** What depends only on a body's or a statement's text is found once, and kept with it. A statement's tree is kept encoded, since binding changes it, and trees take several times the memory.

| Processor seconds of a gateway that follows | Before | After |
| --- | --- | --- |
| One procedure of 800 inserts, each later change | 7.8 | 0.06 to 0.13 |
| 100 functions of 30 statements, each later change | 1.1 to 1.6 | 0.24 to 0.53 |
| Those functions, when they are new | 9.0 | 7.7 |

These are single runs on a crowded machine.

**Still open** as `new-code-stalls-gateways`. New code is parsed three times: as written, by statement, and with its calls. A gateway's statements wait for that, as they do for any new schema. A `TRUNCATE` could skip the derivation, but a table that code reaches cannot be patched apart from its functions.

**Test.** `TestCallsGrowWithTheirCode`.
