package confine

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog/routine"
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

// typeWords returns the words of a declared type, less the schema of a built-in one.
func typeWords(declared string) []routine.Word {
	words, _ := routine.Words(declared)
	if len(words) > 2 && words[0].Text == "pg_catalog" && words[1].Is(".") {
		return words[2:]
	}
	return words
}

// typesOf returns each type that a variable or field may have been declared with, under any search path.
func (p *proof) typesOf(v variable) (all []shardkey.Type) {
	if p.effort++; p.effort > maxEffort {
		return lossy
	}
	if v.Field == "" && slices.Contains(p.declared[v.Name], "record") {
		return lossy
	}
	for _, declared := range p.Variables[v.Name] {
		words := typeWords(declared)
		if first := routine.At(words, 0).Text; first == routine.AliasType || first == "record" {
			continue // these take the type of what they are given
		}
		found := p.resolve(words, v)
		if found == nil {
			return lossy
		}
		all = append(all, found...)
	}
	return all
}

// resolve reads the type in a declaration of v. It returns nil for one that it does not know.
func (p *proof) resolve(words []routine.Word, v variable) []shardkey.Type {
	// A minus sign is that of a negative scale.
	if len(words) == 0 || slices.ContainsFunc(words, func(w routine.Word) bool { return w.Text == "-" || w.Text == "[" || w.Text == "array" }) {
		return nil
	}
	last, owner := 0, ""
	for ; last+2 < len(words) && words[last+1].Is("."); last += 2 {
		owner = words[last].Text
	}
	name, copied := words[last].Text, routine.At(words, last+1).Is("%") && routine.At(words, last+2).Is("type")
	switch {
	case copied && (owner == "" || slices.Contains(p.Labels, owner)) && name != v.Name:
		all := p.typesOf(variable{Name: name, Field: v.Field})
		if i := p.argument(name); i != 0 && v.Field == "" {
			all = append(all, p.catalog.HashedAs(p.function.Arguments[i-1].Type))
		} else if i != 0 || slices.Contains(p.declared[name], "alias") {
			return nil
		}
		return append(all, p.columnTypes(owner, name)...)
	case copied && v.Field == "":
		return p.columnTypes(owner, name)
	case copied:
		return nil
	case v.Field != "":
		return p.columnTypes(name, v.Field)
	}
	var all []shardkey.Type
	// Quoted or qualified, char is the type of one byte.
	if oid := exactTypes[name]; oid != 0 && (name != "char" || words[last].Keyword) {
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
