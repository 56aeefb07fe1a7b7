# A function's `SET` clause printed hidden rows

Found by a model testing roles and rights.

**How it showed.** A role that may only read a barrier view's count read it in a function with `SET debug_print_plan = on`, and was sent the gathered rows as the plans' constants.

**Cause.** Only sessions were refused that setting.

**Fix.** Forcing it off in steps, as first proposed, would leave `debug_print_parse` and `debug_print_rewritten`, and the answers that a `SECURITY DEFINER` function runs. So the node drops every printed tree while a statement may call, whoever turned it on.

**Cost.** One search in each notice of such a statement.

**Test.** `TestCodeIsSentNoPrintedTrees` in `test/calls`.
