package plan

import (
	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Action returns the Effect and Access for a foreign key's action that touches what a write of all rows would. The caller adds its keys, and keeps it from strays.
func Action(cat *catalog.Catalog, write string) (shardwire.Statement, error) {
	p, err := New(cat, catalog.Path{"pg_catalog"}, write)
	if err != nil {
		return shardwire.Statement{}, err
	}
	q, ok := p.Statement.(*Query)
	if !ok || q.Sets != nil || q.SetsConstraints {
		return shardwire.Statement{}, sqlerr.Unsupported("Change the referring rows first.", "a foreign key's action across shards cannot fire a trigger that changes a setting")
	}
	if cat.AsksDepthBefore(q.Reached) {
		return shardwire.Statement{}, sqlerr.Unsupported("Use an AFTER trigger.",
			"a foreign key's action across shards cannot fire a BEFORE trigger that calls pg_trigger_depth")
	}
	s := shardwire.Statement{Effect: q.Effect, Options: shardwire.Heard, Access: q.Access}
	s.Access.Named = shardwire.NoTables
	s.Access.Care |= shardwire.If(q.KeepsKeys(), shardwire.Sifted)
	return s, nil
}

// Reached returns the relations whose rows a statement may use.
func (p *Plan) Reached() []uint32 {
	switch s := p.Statement.(type) {
	case *Query:
		return s.Reached
	case *CopyIn:
		return s.Reached
	case *Explain:
		return s.Plan.Reached()
	}
	return nil
}
