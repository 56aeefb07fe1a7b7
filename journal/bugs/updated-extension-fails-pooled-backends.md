# Backends remember an extension as it was

Found by a model that tested the operator's tools. 0.6.0 has it too.

**How it showed.** After `ALTER EXTENSION cube UPDATE` from 1.2, inserts into a table with a GiST index got XX000, also in new sessions, until the cluster was restarted.

**Cause.** A backend never forgets an operator class's support functions, and that update drops two. On PostgreSQL a new session has a new backend. Here it gets one from the pool.

**Fix.** A primary already replaces its backends after a change of roles. It now does so when the extensions or their versions differ, too. That also loads a new library. Creation counts, since one transaction can create, use and update an extension.

**Cost.** Each shard starts its backends anew after such DDL.

**Test.** `TestBackendsForgetAnUpdatedExtension`.
