# REFRESH lent its caller's role through three kinds of code that the guard did not read

Found by a model that compared [the guard](refresh-lends-callers-role.md) with what PostgreSQL forbids during a refresh, and tried eight ways.

## How it showed

In each case the owner's code ran as the role that refreshed the view.

| Way | Cause |
| --- | --- |
| The query's function put two clashing rows into a table with a deferred exclusion constraint on an expression. | The commit checks again, and computes the expression as the session's role. No role is ever changed. |
| A domain's check called `query_to_xml` on a `set_config`, while all tables were plain. | The guard looked for users' functions in domains, and not for built-in ones. |
| A function had the clause `SET standard_conforming_strings = off`, and `\'` in a string. | The gateway ended the string there, and PostgreSQL did not. So a call looked like text. |

The third could hide anything, outside a refresh too: a function counted one shard's rows of a distributed table.

## Fix

In the first two cases another role gets PostgreSQL's own `REFRESH` if the view needs only shard 0, and a refusal otherwise. Code that turns that setting off counts as `EXECUTE` does, if its own body has `\'`, or if it calls a function while any body has.

The guard is still a proof from the code's text. PostgreSQL lets code go back to the login role everywhere but within a `SECURITY DEFINER` function, and a backend cannot change its login. Giving every view of plain tables PostgreSQL's own `REFRESH` would hold up its readers, and an owner could escape it by naming one distributed table. Wrapping each step in such a function would not have stopped the first way.

## Cost

Those refreshes hold up readers, or are refused, even where the code is harmless.

## Test

`TestRefreshLeavesNoCodeToTheCommit` and `TestRefreshLendsNoRoleThroughCodeThatIsNotRead` in `test/schema`.
