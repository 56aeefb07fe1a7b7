package commit

import "github.com/sluicedb/sluice/internal/shardwire"

// ChangesOnlyCode reports whether f's DDL has done nothing but replace or drop functions. A footprint that was recovered cannot tell.
func (f *Footprint) ChangesOnlyCode() bool {
	return f.cover == nil && f.writes.Endless() && !f.writes.Meets(shardwire.Definitions)
}
