# A function that set the tenant under a condition lost it at the commit

Found by a model testing the fixes to sessions. Its script was lost, so the bug was reproduced from its name, by comparing sixteen kinds of statement with PostgreSQL.

## How it showed

After `SET LOCAL app.tenant = 2`, a function with an `IF` or an exception handler, or a trigger, set 2 for the session. After the commit the session was tenant 1 again.

## Cause

The value on the backend is the same whether or not the code has set it. [The first fix](function-sets-tenant-and-loses-it.md) read the code, and so could answer only where the code was sure to set it.

## Fix

For that one statement, backends get the local value with a mark of white space at its end. Sluice already replaces `current_setting` and `pg_settings`, which now leave the mark out. If the mark is gone afterwards, code has set the value, by whatever path. This covers custom settings and `search_path`.

`SHOW` and `SET ... FROM CURRENT` would see the mark. So a setting is not marked if the statement, or any function, has one of those and the setting's name. Nor can a built-in setting such as the role or the time zone take a mark, since PostgreSQL checks or respells it. For both, the value is read after the commit.

Three other ways were weighed. The first is now used where no mark can be.

| Way | Fault |
| --- | --- |
| Read the backend's value after its commit. | It is exact for all settings. But the value would have to travel through the commit's protocol, a read-only branch would have to commit, and a lost answer would leave it unknown. |
| Rewrite stored code to note each `SET`. | Every stored function would have to be rewritten at an upgrade, and dumps would show it. |
| Count calls with `track_functions`. | PostgreSQL counts no built-in function, and no `SET`. |

## Cost

A search for the mark in each call of `current_setting`. Statements queued before one that needs a mark now run before it is sent.

## Test

`TestSettingsMadeByCodeMatchPostgres`, `TestCodeSetsThePathUnderACondition` and `TestCodeShowsWhatWasSetLocally` in `test/session`.
