package confine

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// exactTypes has a type of the same family for the built-in ones that a key can be converted to without loss.
var exactTypes = map[string]uint32{
	"smallint": pgtype.Int8OID, "int": pgtype.Int8OID, "integer": pgtype.Int8OID, "bigint": pgtype.Int8OID, "int2": pgtype.Int8OID,
	"int4": pgtype.Int8OID, "int8": pgtype.Int8OID, "numeric": pgtype.Int8OID, "decimal": pgtype.Int8OID, "dec": pgtype.Int8OID,
	"text": pgtype.TextOID, "varchar": pgtype.TextOID, "char": pgtype.TextOID, "character": pgtype.TextOID, "bpchar": pgtype.TextOID,
	"uuid": pgtype.UUIDOID, "bool": pgtype.BoolOID, "boolean": pgtype.BoolOID, "bytea": pgtype.ByteaOID,
}

// lossy stands for any type that is not known to keep a key.
var lossy = []shardkey.Type{{Modifier: -1}}

// typesOf returns each type that a variable or field may have been declared with, under any search path.
func (p *proof) typesOf(v variable) (all []shardkey.Type) {
	if p.effort++; p.effort > maxEffort {
		return lossy
	}
	if v.field == "" && slices.Contains(p.declared[v.name], "record") {
		return lossy
	}
	for _, s := range p.types[v.name] {
		if first := p.at(s.from); first == "alias" || first == "record" {
			continue // these take the type of what they are given
		}
		found := p.resolve(s, v)
		if found == nil {
			return lossy
		}
		all = append(all, found...)
	}
	return all
}

// resolve reads the type in a declaration of v. It returns nil for one that it does not know.
func (p *proof) resolve(s span, v variable) []shardkey.Type {
	// A minus sign is that of a negative scale.
	if s.from >= s.to || slices.ContainsFunc(p.words[s.from:s.to], func(w catalog.Word) bool { return w.Text == "-" || w.Text == "[" || w.Text == "array" }) {
		return nil
	}
	last, owner := s.from, ""
	for ; p.at(last+1) == "." && last+2 < s.to; last += 2 {
		owner = p.words[last].Text
	}
	name, copied := p.words[last].Text, p.at(last+1) == "%" && p.at(last+2) == "type"
	switch {
	case copied && (owner == "" || slices.Contains(p.labels, owner)) && name != v.name:
		all := p.typesOf(variable{name, v.field})
		if i := p.argument(name); i != 0 && v.field == "" {
			all = append(all, p.catalog.HashedAs(p.function.Arguments[i-1].Type))
		} else if i != 0 || slices.Contains(p.declared[name], "alias") {
			return nil
		}
		return append(all, p.columnTypes(owner, name)...)
	case copied && v.field == "":
		return p.columnTypes(owner, name)
	case copied:
		return nil
	case v.field != "":
		return p.columnTypes(name, v.field)
	}
	var all []shardkey.Type
	// Quoted or qualified, char is the type of one byte.
	if oid := exactTypes[name]; oid != 0 && (name != "char" || p.at(last) != "" && p.at(last-1) != ".") {
		all = append(all, shardkey.Type{OID: oid, Modifier: -1})
	}
	for _, t := range p.catalog.Types() {
		if t.Name == name && (owner == "" || owner == t.Schema) {
			all = append(all, p.catalog.HashedAs(t.OID))
		}
	}
	return all
}

func (p *proof) columnTypes(table, column string) (all []shardkey.Type) {
	for _, schema := range p.catalog.SchemasWith(table) {
		if r := p.catalog.Relation(nil, schema, table); r != nil && r.ColumnIndex(column) >= 0 {
			all = append(all, r.Columns[r.ColumnIndex(column)].Base)
		}
	}
	return all
}
