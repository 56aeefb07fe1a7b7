# A function of statistics had hidden rows printed

Found by a model testing roles and rights.

**How it showed.** The function in a table's statistics turned `debug_print_plan` on while a query was planned. The client was then sent the plan of a step, with a barrier view's gathered rows as constants.

**Cause.** The node dropped printed trees only while a statement might call, and no proof sees code that the planner runs.

**Fix.** They are dropped where the node reads a backend's messages, for every statement.

So are the notices of Parse, Bind and Execute, a sibling that we found by reading. At `client_min_messages = debug2` they named the node's prepared statements. Code that the planner runs can use `DEALLOCATE` and `PREPARE`, so whoever knew a name could have put a statement of their own there.

**Cost.** Four searches in each notice.

**Tests.** `TestFoldedCodeHasNoTreesPrinted` and `TestNoNoticeNamesAPreparedStatement` in `test/calls`.
