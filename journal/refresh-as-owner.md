# A refresh runs code only under its owner's login

## The problem

A materialized view's query runs under `SET ROLE`, and any code can go back to the role that logged in. The guard proved from the code's text that it did not. That proof failed four times: [a SET clause](bugs/refresh-lends-callers-role.md), [a default](bugs/refresh-lends-role-through-default.md), [one of Sluice's functions](bugs/refresh-lends-role-through-swap-settings.md) and [code that it did not read](bugs/refresh-lends-role-through-unread-code.md). Each time the owner's code got the rights of whoever refreshed the view.

## Options

| Way | Result |
| --- | --- |
| A fifth patch of the proof | No reason to think it the last. |
| Each step in a `SECURITY DEFINER` function | Every kind of step needs wrapping, and a deferred check still runs outside it. |
| PostgreSQL's own refresh, or 0A000, if any user's code can run | Safe. But a group that owns a view cannot log in, so nobody could refresh it, and a dump with one would not restore. |
| Log the backends in as the owner | Safe, since there is no other role to go back to. A transaction has one backend on each shard, so the refresh must be all of it. |

## Decision

The last where it applies, which is the usual case, and the third elsewhere. The gateway first asks shard 0 whether the caller has the owner's rights.

What remains of the guard asks only whether a user's function can run, and not what it does. An index or constraint counts only on the relations that the refresh uses. The lock on the schema, which kept a checked function from changing, is gone, with the checks for deferred constraints.

## Cost

- A relation's owner now has `LOGIN` on the shards, which only the node's socket reaches. Gateways and `pg_roles` go by what was declared. Giving it to every role was tried first, but each role statement puts the declared value back for all of them.
- `session_user` would be the owner, so code that mentions it takes the third way. `current_setting('session_authorization')` is not looked for.
- Inside a larger transaction, another role's view of distributed tables is refused if it has code, however harmless.
- `CREATE MATERIALIZED VIEW` after `SET ROLE` was refused in the same way at first, which stopped an ordinary migration in the upgrade's tests. It was then let run as its `SELECT` would, since the caller wrote that. But the caller did not write the code behind it: a domain's check, an expression of extended statistics and a deferred check each ran as the session's role. So creation keeps the proof from text, which refuses only code that may change a setting or defer a check. That proof then failed twice more, and the code is now [confined](bugs/view-creation-lends-role.md) as well. That is weaker than a login, and `TestCreatingAViewAfterSetRoleLendsNoRole` tries eight ways around it.
- The name must be resolved before the login changes. At first it was resolved again with `"$user"` as the owner, so a namesake was refreshed, as a model testing it found (`refresh-other-view`).

`TestRefreshRunsCodeOnlyUnderItsOwnersLogin` in `test/schema` covers both ways. The tests of the four leaks try each inside a transaction too where the two ways differ.
