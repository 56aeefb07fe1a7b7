# An action across shards fired `AFTER` triggers as the table's owner

Found by a model that compared stored code with PostgreSQL 15.

**How it showed.** A role deleted a parent, and the child's trigger counted the rows of a table with a policy. It saw 8, where PostgreSQL shows 2, and it recorded the owner as the deleter.

**Cause.** PostgreSQL runs an action as the child's owner. Before 18 it leaves the `AFTER` triggers to the outer statement, whose role is back by then. Across shards the action is a statement of its own inside a `SECURITY DEFINER` function, so they fired there. We knew that, and had excused it because 18 does the same. But a schema written for 15 counts on its policies holding in those triggers.

| Option | Why not |
| --- | --- |
| Open the write as a cursor as the owner, and fetch it as the role | The whole write, with its check of rights, runs at the first fetch. |
| Write through a view of the owner's | It needs a view for each key, which would stand in the way of DDL. `BEFORE` triggers would have the wrong role instead. |
| Refuse whenever the roles differ | An application's role is seldom the owner, and audit triggers are common. |

**Fix.** If there is such a trigger, the statement's role runs the action itself, provided that it has the rights, that no policy hides a child from it, and that nothing else in the write needs the owner. Whoever runs it, the write's `RETURNING` checks the role before any `AFTER` trigger fires. So the rest get 0A000, and only if there is a child.

The first fix spared triggers that used no table and did not name the role. A second model passed it with `pg_has_role`, and with the right to execute a function. Now every `AFTER` trigger counts, and a `BEFORE` trigger counts unless all that it calls is known to be alike for every role.

**Tests.** `crossing_roles.sql` in `test/sql`, and `TestAnActionLendsNoTriggerTheOwnersRole`.

**Refusing less.** That refused programs which had worked, whose trigger only notifies. An `AFTER` trigger now counts by the same strict test as a `BEFORE` one. A transient view of the owner's was considered again for the rest, and not built: code that the write sets off could use it.
