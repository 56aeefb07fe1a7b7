# A domain from a closed schema was checked again when it was gathered

It was what remained of [gathered-values-recheck-domains](gathered-values-recheck-domains.md), and was found while fixing [a refusal that its fix caused](view-over-private-schema-is-refused.md).

## How it showed

A role without `USAGE` on a domain's schema gathered a row type that held the domain, or stored a gathered value in a column of it. The check ran as that role, and a stored value that broke a `NOT VALID` check gave 23514. PostgreSQL runs no check.

Such a role could not gather an enum or a composite value of that schema at all, nor a table's whole row where its type mattered. An operator that could tell got an anonymous row (`operator-sees-anonymous-row`).

## Cause

A step named the type that it wanted, which takes that right.

## Fix

A parameter gets its type by id, and needs none. A step takes a NULL of the type as a sample, and polymorphic functions go by that: `sluice.relabel` for a domain, `sluice.assigned` for a row and `sluice.read_value` for text (`plan/usage.go`). A type is named only if the statement itself names a table or view in its schema.

So one program serves every role. The planner no longer asks at each run whether the caller may name a type, or refuses a whole row whose type matters.

## Cost

A call of a PL/pgSQL function, in place of a cast, for each gathered value whose type is in another schema than the statement's tables.

## Still open

`closed-type-is-named`: three other places name a type, and give such a role 0A000 or 42501. They are the text of a view or default, in which PostgreSQL casts each constant and each whole row of a select list, the columns that are read with a view's owner's rights, and the cast that types a write's values when they are computed first. A sample cannot stand in a list of column definitions, and was not tried for the others.

## Test

`closed_types_test.go` in `test/schema`. `TestAClosedTypeInAViewOrAnInsert` shows what is open.
