# One dropped connection ended a restore

**Found by** a model reading what users report of object stores.

**How it showed.** The store dropped a connection while it sent a part of the WAL. The restore ended, and removed all that it had fetched.

**Cause.** The client library repeats a request three times within about a second, and never a body that is cut short.

**Fix.** A restore's shards read through a patient bucket, which repeats any read, listing or download for `--store-patience`. It gives up at once on a missing key or a denied request. Nodes stay hasty, since archiving tries again by itself and should show the error meanwhile. So does a restore's start, where a wrong address should not take ten minutes to show.

**Tests.** `TestARestoreOutlastsDroppedConnections`, `TestAPatientReaderOutlastsAnOutage`.
