# A dump stopped at a publication's owner

Found by a model testing the operator's tools.

## How it showed

`ALTER PUBLICATION ... OWNER TO app` gave 42501 in a restore that followed the manual.

## Cause

The new owner needs `CREATE` on the database, unless a superuser gives it the publication. That right is in no dump.

## Fix

It is lent for the statement, as `CREATE` on schemas is, if the statement's role could have granted it.

## Cost

None.

## Test

`TestAPublicationGoesToItsOwnerAsInADump` in `test/schema`.
