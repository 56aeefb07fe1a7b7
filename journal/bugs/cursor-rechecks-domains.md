# A cursor's rows were checked against their domains again

Found by a model testing the fixes to sessions. Its script was lost, so the bug was reproduced from its name and the commit that it blamed.

## How it showed

Under `DateStyle` SQL, a `FETCH` of a composite value failed with 23514. One of its fields was of a domain that had since gained a `NOT VALID` check.

## Cause

[A cursor's rows may be converted](cursor-old-settings.md) by sending them to PostgreSQL as parameters, and PostgreSQL checks a domain whenever it reads one. A column of a domain is described by its base type, but an array of one, or a composite type with one, is not. A binary `FETCH` of rows made as text had always had this fault, and the fix for settings brought it to plain fetches.

## Fix

The gateway takes such a value apart, has PostgreSQL convert the plain values in it, and puts it together again in the other format (`session/nested`).

Not converting these columns was considered. It would have brought back the shifted times for them. Naming the base types in place of the domains works for an array, but PostgreSQL cannot read a record without a named type.

That first left out ranges over a domain, and arrays of a domain over `box`. Their checks failed a fetch likewise, and ran the domain's functions as the role that fetched. They are now taken apart too.

## Cost

One more round trip for each plain type in such a column.

## Test

`TestCursorsDoNotCheckDomains` in `test/session` compares with PostgreSQL.
