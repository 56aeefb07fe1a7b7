# A backslash hid SQL from the gateway

**Found by** a model testing the fixes of rights.

**How it showed.** A function with `SET standard_conforming_strings = off` executed text with `\'` in a string. A count of 20 rows gave 8 or 12, and on another shard the session panicked.

**Cause.** The gateway parsed the text with the setting on, and the shard with the caller's. The panic came from a row with fewer columns than had been described.

**Fix.** Such a call gets 0A000 if a plain string has a backslash. Both readings agree up to the first such backslash, so the gateway's scanner finds it. A short row is now an error.

**Cost.** One scan of the text, only under that setting.

**Test.** `TestACallHidesNoSQLInAnOldString` in `test/rights`.
