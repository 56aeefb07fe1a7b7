# The import swapped an heir's columns

**Effect.** A parent table had gained a column after its heir was made. `pg_dump` gives the heir its inherited columns first, so the two sides had different orders, and `COPY` without a list swapped their values. It was never released.

**Fix.** Every `COPY` names its columns, and a stream's are matched by name. `TestColumnsGoByTheirNames`.
