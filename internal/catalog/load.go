package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"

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
	// Dropped lists objects that have gone. If it may lack some, Keys lists all that are left.
	Dropped, Keys []string
	// Changed describes those that are new or different.
	Changed map[string]json.RawMessage
}

// object is a row of sluice.objects. Its value is one of this package's types, with nothing derived.
type object struct {
	text  []byte
	value any
	// loose is as in Catalog.LooseHolders.
	loose bool
}

// edits has the new text of some objects by their keys, or nil for those that are dropped.
type edits map[string][]byte

// origin is shared by a committed catalog and the private ones that stem from it.
type origin struct {
	// draft is the latest of those. The next step of its transaction, and then its commit, differ little from it or not at all.
	draft atomic.Pointer[Catalog]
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
	made, err := c.editsIn(in)
	if err != nil {
		return nil, err
	}
	base, left := c.nearest(made)
	next, err := base.edited(left, len(in.Starts))
	if err != nil {
		return nil, err
	}
	next.Ranges, next.Halves, next.revision, next.Temporary, next.StaleBody = shardkey.NewRanges(in.Starts), in.Halves, in.Revision, nil, nil
	next.Private, next.Changed = private, private
	if private {
		maps.Copy(made, c.uncommitted) // only the keys count
		next.Version, next.origin, next.uncommitted = c.Version, c.origin, made
		c.origin.draft.Store(next)
		return next, nil
	}
	next.Version, next.origin, next.uncommitted = in.Revision, new(origin), nil
	for _, f := range next.functions {
		if _, differs := f.Rebound(); differs {
			next.StaleBody = f
		}
	}
	return next, nil
}

func (c *Catalog) editsIn(in changes) (edits, error) {
	made := edits{}
	for _, key := range in.Dropped {
		made[key] = nil
	}
	if in.Keys != nil && c.objects != nil {
		for key := range c.objects {
			made[key] = nil
		}
		for _, key := range in.Keys {
			if delete(made, key); c.objects[key].text == nil && in.Changed[key] == nil {
				return nil, fmt.Errorf("object %s of the catalog has no description", key)
			}
		}
	}
	for key, text := range in.Changed {
		made[key] = text
	}
	return made, nil
}

// nearest returns c or its draft, whichever takes fewer edits to become what c would with the given ones, and those edits.
func (c *Catalog) nearest(made edits) (*Catalog, edits) {
	toward := func(from *Catalog) edits {
		left := edits{}
		for _, keys := range []edits{made, c.uncommitted, from.uncommitted} {
			for key := range keys {
				wanted, edited := made[key]
				if !edited {
					wanted = c.objects[key].text
				}
				if !bytes.Equal(wanted, from.objects[key].text) {
					left[key] = wanted
				}
			}
		}
		return left
	}
	own := toward(c)
	if draft := c.origin.draft.Load(); draft != nil && draft != c {
		if left := toward(draft); len(left) < len(own) {
			return draft, left
		}
	}
	return c, own
}

// edited returns a catalog of c's objects with some edits. It shares with c all that those cannot have changed.
func (c *Catalog) edited(made edits, shards int) (*Catalog, error) {
	follows := c.objects != nil && shards == c.Shards
	if follows && len(made) == 0 {
		return new(*c), nil
	}
	objects := maps.Clone(c.objects)
	if objects == nil {
		objects = make(map[string]object, len(made))
	}
	for key, text := range made {
		if text == nil {
			delete(objects, key)
			continue
		}
		value, err := decodeObject(key, text)
		if err != nil {
			return nil, fmt.Errorf("read object %s of the catalog: %w", key, err)
		}
		objects[key] = object{text, value, arrayOfNames.Match(text)}
	}
	if follows {
		if next := c.patched(objects, slices.Sorted(maps.Keys(made))); next != nil {
			return next, nil
		}
	}
	contents := contentsOf(objects, slices.Sorted(maps.Keys(objects)))
	contents.Prover = c.prover
	next := New(0, shards, contents)
	next.objects = objects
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

// contentsOf returns those of the objects that have these keys, in that order.
func contentsOf(objects map[string]object, keys []string) (contents Contents) {
	for _, key := range keys {
		switch value := objects[key].value.(type) {
		case *Relation:
			contents.Relations = append(contents.Relations, value)
		case *Function:
			contents.Functions = append(contents.Functions, value)
		case *Type:
			contents.Types = append(contents.Types, value)
		case *Hooks:
			contents.Hooks = *value
		case *Role:
			contents.Roles = append(contents.Roles, value)
		}
	}
	return contents
}

// ObjectKey returns that of the relation's row in sluice.objects.
func (r *Relation) ObjectKey() string { return relationKey(r.OID) }

func relationKey(oid uint32) string { return "r" + strconv.FormatUint(uint64(oid), 10) }
