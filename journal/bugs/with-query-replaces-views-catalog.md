# A caller's WITH query replaced a catalog in a view

Found by a model testing rights.

## How it showed

`WITH pg_roles AS (...) SELECT * FROM view` showed hidden rows. A table or collation earlier in the search path also changed a view, and an overload changed a key's default.

## Cause

Printed definitions leave PostgreSQL's own names bare, and only some functions and operators were qualified.

## Fix

`scope.KeepBindings` always qualifies catalogs, and qualifies types, collations, functions, operators and names in constants if something could take their place.

## Cost

None measured.

## Test

`test/sql/testdata/bindings.sql`.
