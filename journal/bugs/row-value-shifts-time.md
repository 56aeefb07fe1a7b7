# An `INSERT` of `ROW(...)` stored its time hours off

**Found by** a model testing SQL.

**How it showed.** Under `DateStyle = 'SQL, DMY'` in Asia/Kolkata, `ROW('ann', now())` for a type with a `varchar(20)` stored a time 3.5 hours late.

**Cause.** A cast of such a row would cut its strings, so it went to text and back. That text named its zone `IST`, which reads as Israel's.

**Fix.** No text. `sluice.assigned` assigns the row to a PL/pgSQL variable of the type, which converts each field as storing it would, and rejects what is too long. That read `'3'` for an `interval hour` as seconds, so a row with a literal for an interval still goes through text, in ISO style.

**Cost.** A call of that function for each such value.

**Tests.** `lengths.sql` in `test/sql`. An [XML fragment in such a row](xml-fragment-in-row.md) failed for another reason.
