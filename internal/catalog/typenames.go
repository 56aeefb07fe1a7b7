package catalog

import (
	_ "embed"
	"strconv"
	"strings"
	"sync"
)

//go:embed types.txt
var builtinTypeList string

// BuiltinTypes returns the name of each of PostgreSQL's own types that can be read back from text.
var BuiltinTypes = sync.OnceValue(func() map[uint32]string {
	names := map[uint32]string{}
	for line := range strings.Lines(builtinTypeList) {
		oid, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		n, _ := strconv.ParseUint(oid, 10, 32)
		names[uint32(n)] = name
	}
	return names
})

// TypeName returns the name of a type, or of a domain's base. It is empty if the type's values cannot be read back from text.
func (c *Catalog) TypeName(oid uint32) Name {
	oid = c.BaseType(oid)
	if t := c.TypeByOID(oid); t != nil {
		return Name{t.Schema, t.Name}
	}
	return Name{"pg_catalog", BuiltinTypes()[oid]}
}

// IsSettled is false for a domain whose values may fail its checks if they are run again.
func (c *Catalog) IsSettled(oid uint32) bool {
	t := c.TypeByOID(oid)
	return t == nil || t.Kind != Domain || !t.Unsettled && c.IsSettled(t.Element)
}
