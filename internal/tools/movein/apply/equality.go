package apply

import "cmp"

// Equality says how a key's index compares a column. Changes are written under the users' search path, where any role may have
// put an operator that fits better. So it is named in full, and gets operands of exactly its types.
// The zero value is PostgreSQL's own.
type Equality struct{ Table, Column, Operator, Cast string }

// EqualitiesSQL lists those that are not. It needs a search path without users' schemas.
const EqualitiesSQL = `SELECT format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')), attname::text,
		format('%s.%s', oprnamespace::regnamespace, oprname), '::' || format_type(oprleft, -1)
	FROM pg_index JOIN pg_class c ON c.oid = indrelid JOIN pg_namespace n ON n.oid = relnamespace,
		unnest(indkey::int2[], indclass::oid[]) AS part (number, class), pg_attribute, pg_opclass k, pg_amop, pg_operator o
	WHERE CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END AND (attrelid, attnum) = (indrelid, number) AND k.oid = class
		AND (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
		AND o.oid = amopopr AND oprnamespace <> 'pg_catalog'::regnamespace`

func (e Equality) of(left, right string) string {
	return left + e.Cast + " OPERATOR(" + cmp.Or(e.Operator, "pg_catalog.=") + ") " + right + e.Cast
}
