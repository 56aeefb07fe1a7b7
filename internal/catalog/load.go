package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/shardkey"
)

// format is the version of the descriptions in sluice.objects.
const format = 1

// ChangesSQL reads, in one snapshot, what changed after the revision given as $1. Its
// one value is the input of Catalog.Apply. It needs the node's superuser.
const ChangesSQL = `SELECT sluice.changes($1::pg_catalog.int8)`

// changes is the result of the SQL function sluice.changes.
type changes struct {
	Format   int
	Revision uint64
	// Starts has the start of each shard's range.
	Starts []uint32
	Halves []int
	// Keys lists all objects if any was dropped, and Changed describes those that are new or different.
	Keys    []string
	Changed map[string]json.RawMessage
}

// Revision returns the schema version that the catalog's contents belong to. It is
// above Version in a Private catalog.
func (c *Catalog) Revision() uint64 {
	return max(c.revision, c.Version)
}

// Apply returns the catalog that follows c, given the changes since
// c.Revision. Private says that they include the reading transaction's own DDL.
func (c *Catalog) Apply(encoded []byte, private bool) (*Catalog, error) {
	var in changes
	if err := json.Unmarshal(encoded, &in); err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	if in.Format != format {
		return nil, fmt.Errorf("the catalog has format %d, and this release reads format %d", in.Format, format)
	}
	if !private && in.Revision <= c.Revision() {
		return c, nil
	}
	objects := make(map[string]any, len(in.Changed))
	switch {
	case c.objects == nil:
	case in.Keys == nil:
		objects = maps.Clone(c.objects)
	default:
		for _, key := range in.Keys {
			if objects[key] = c.objects[key]; objects[key] == nil && in.Changed[key] == nil {
				return nil, fmt.Errorf("object %s of the catalog has no description", key)
			}
		}
	}
	for key, text := range in.Changed {
		var err error
		if objects[key], err = decodeObject(key, text); err != nil {
			return nil, fmt.Errorf("read object %s of the catalog: %w", key, err)
		}
	}
	contents := contentsOf(objects)
	contents.Prover = c.prover
	next := New(in.Revision, len(in.Starts), contents)
	next.Ranges, next.Halves = shardkey.NewRanges(in.Starts), in.Halves
	next.objects, next.revision = objects, in.Revision
	if private {
		next.Version, next.Private, next.Changed = c.Version, true, true
	}
	for _, f := range next.functions {
		if _, differs := f.Rebound(); differs && !private {
			next.StaleBody = f
		}
	}
	return next, nil
}

// decodeObject reads one description. A key's first letter says of what.
func decodeObject(key string, text []byte) (any, error) {
	switch key[0] {
	case 'r':
		r := new(Relation)
		err := json.Unmarshal(text, r)
		r.read()
		return r, err
	case 'h':
		h := new(Hooks)
		return h, json.Unmarshal(text, h)
	case 'f':
		f := new(Function)
		err := json.Unmarshal(text, f)
		f.read()
		return f, err
	case 't':
		t := new(Type)
		err := json.Unmarshal(text, t)
		if t.Checks != nil {
			t.code = expressions(t.Checks...)
		}
		return t, err
	case 'u':
		oid, err := strconv.ParseUint(key[1:], 10, 32)
		r := &Role{OID: uint32(oid)}
		return r, errors.Join(err, json.Unmarshal(text, r))
	}
	return nil, fmt.Errorf("unknown kind %q", key[0])
}

func contentsOf(objects map[string]any) (contents Contents) {
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		switch object := objects[key].(type) {
		case *Relation:
			contents.Relations = append(contents.Relations, object)
		case *Function:
			contents.Functions = append(contents.Functions, object)
		case *Type:
			contents.Types = append(contents.Types, object)
		case *Hooks:
			contents.Hooks = *object
		case *Role:
			contents.Roles = append(contents.Roles, object)
		}
	}
	return contents
}
