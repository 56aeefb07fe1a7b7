# Stored code stored changed XML and text queries

Found by a model trying other systems' bug reports, and by another checking what the code assumes of PostgreSQL.

**How it showed.** A trigger that archived a row stored its `xml` without the declaration, and its `tsquery` with other grouping. That held for posts, calls and transition tables, and for the answers of calls.

**Cause.** All four sent values as their output functions print them. Only the gateway's own steps went through `Catalog.Exactly`.

**Fix.** All four go through it now. The difficulty is that a variable's type is often known only at run time.

| Option | Verdict |
| --- | --- |
| Send the binary form, which a call has anyway | That of `xml` loses the same. |
| A function in SQL that walks any type | A second list of types, and a second set of rules. |
| Overloads of one function for each such type | DDL on those types would depend on them. |
| Always ask the gateway how to spell the values | A round trip more for each call, and no posts. |
| **Ask only where the text cannot tell** | Chosen. A function that meets no such type is as it was. A post spells its trigger's columns in place. |

A transition table's columns are known when the body is written. An answer's are known when its statement has been described, which is then rewritten (`plan.ExactRows`). A procedure's output cannot be, and is refused.

**Cost.** A round trip more for a call that may pass such a value; see [the timings](../statement-triggers.md#cost). An insert whose variables may have one, other than a trigger's own columns, is no longer posted.

**Test.** `calling_exactly.sql` in `test/sql`.
