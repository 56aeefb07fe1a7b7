# An `INSERT` cut strings short in an array of a domain

**Found by** a model testing SQL.

**How it showed.** With a domain over `varchar(2)` and a `serial` key, `ARRAY['AUT', 'SWE']` was stored as `{AU,SW}`. PostgreSQL gives 22001.

**Cause.** Rows that are computed before they are stored get an explicit cast in place of the assignment, and such a cast cuts. It left out the column's own domain and length, but not its elements'.

**Fix.** `castUncut` is the one stand-in for an assignment: in `VALUES`, `SET`, defaults and the fields of a row. An array of such a domain is cast to the array of its base type, and storing it applies the length. Where there is no such type, [a function assigns the value](row-value-shifts-time.md). The same closes the siblings: arrays of `bit` in a row, `ROW(s.*)`, a subquery's whole row, an array of a domain over an array, and a default that `COPY` computes.

**Parameters.** One that was declared as an array of one domain over an array, and stored as an array of another, was still cast, and `AUT` became `AU` (`parameter-of-nested-domain-is-cut`). It had been left out since the function would make text of a parameter that has no type. The steps of a program have all their types, so there it is assigned too. An `INSERT ... SELECT $1` that needs this now always runs as a program.

**Cost.** None.

**Tests.** `lengths.sql`, `TestAParameterOfANestedDomainIsNotCut` and `TestAnArrayOfADomainIsNotCutAsAParameterOrADefault` in `test/sql`.
