package execute

import (
	"cmp"
	"slices"
	"strconv"
	"unsafe"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// target is a shard that runs a step, and the keys that the step touches there.
type target struct {
	shard int
	keys  shardwire.Keys
	// shared says that the step's text also names other shards' keys, whose rows a split may have left here.
	shared bool
}

// value returns a constant or parameter, before any cast.
func (p *params) value(v *physical.Value) shardkey.Value {
	switch {
	case v.Param > 0:
		i := v.Param - 1
		return shardkey.Value{Data: p.values[i], Binary: p.valueFormats.Binary(i), OID: typeAt(p.keyTypes, i)}
	case v.Null:
		return shardkey.Value{}
	case v.Text == "":
		return shardkey.Value{Data: []byte{}, OID: v.Type}
	}
	// Nothing writes to a Value, and a copy would be the hot path's only allocation.
	return shardkey.Value{Data: unsafe.Slice(unsafe.StringData(v.Text), len(v.Text)), OID: v.Type}
}

// keyType resolves a domain, unless it may round its values or compare them by a collation of its own.
func keyType(cat *catalog.Catalog, oid uint32) uint32 {
	if t := cat.TypeByOID(oid); t != nil && t.Collated {
		return oid
	}
	base := oid
	for t := cat.TypeByOID(base); t != nil && t.Kind == catalog.Domain; t = cat.TypeByOID(base) {
		base = t.Element
	}
	if base == pgtype.NumericOID || base == pgtype.TimestampOID || base == pgtype.TimestamptzOID {
		return oid
	}
	return base
}

// cast returns a value that a column would store as it stores v::to, if there is a simple one.
func cast(v shardkey.Value, to, column uint32) (_ shardkey.Value, ok bool) {
	from := shardkey.FamilyOf(v.OID)
	switch {
	case to == 0 || to == v.OID || v.Data == nil:
		return v, true
	case v.OID == 0 || v.OID == pgtype.UnknownOID:
		v.OID = to
		return v, true
	case from == shardkey.String:
		// Such a cast reads the string, whose binary form is its text.
		return shardkey.Value{Data: v.Data, OID: to}, true
	case from == shardkey.Number && v.OID != pgtype.NumericOID:
		return v, shardkey.FamilyOf(to) == shardkey.Number
	}
	return v, to == column
}

// appendHashes appends the hash of a key, or of each in an array.
func (p *params) appendHashes(hashes []uint64, key *physical.Key) (_ []uint64, ok bool) {
	t, v := key.Column, p.value(&key.Value)
	if key.Array {
		if v.OID == 0 || v.OID == pgtype.UnknownOID {
			v.OID = key.Cast
		}
		if key.Cast != 0 && key.Cast != v.OID {
			return hashes, false
		}
		return t.AppendHashes(hashes, v)
	}
	if v, ok = cast(v, key.Cast, t.OID); !ok {
		return hashes, false
	}
	hash, ok := t.Hash(v)
	return append(hashes, hash), ok
}

// resolve returns the shards of a route in ascending order. They are valid until the next call.
func (r *Run) resolve(route *physical.Route) []target {
	ranges, start := r.env.Catalog.Ranges, len(r.hashes)
	r.targets = r.targets[:0]
	everywhere := route.All
	for i := 0; i < len(route.Keys) && !everywhere; i++ {
		var ok bool
		r.hashes, ok = r.params.appendHashes(r.hashes, &route.Keys[i])
		everywhere = !ok
	}
	if everywhere {
		for shard := range ranges.Len() {
			r.targets = append(r.targets, target{shard: shard, keys: shardwire.Keys{All: true}})
		}
		return r.targets
	}
	r.targets = appendTargets(r.targets, r.hashes[start:], ranges)
	for i := range r.targets {
		r.targets[i].shared = len(r.targets) > 1
	}
	switch {
	case route.First:
		if len(r.targets) == 0 || r.targets[0].shard != 0 {
			r.targets = slices.Insert(r.targets, 0, target{})
		}
		r.targets[0].keys = shardwire.Keys{All: true}
	case len(r.targets) == 0 && route.RatherFirst:
		r.targets = append(r.targets, target{shard: r.firstOrStandIn(), keys: shardwire.Keys{All: true}})
	case len(r.targets) == 0:
		r.targets = append(r.targets, target{shard: r.anyShard()})
	case len(r.targets) == 1:
		r.env.near = r.targets[0].shard + 1
	}
	return r.targets
}

// routeOf returns a step's Route. Under SERIALIZABLE a short Range becomes a list of keys, since a read that names none conflicts with every write to its table.
func (r *Run) routeOf(step *physical.Step) *physical.Route {
	if step.Range == nil || !r.env.txn.Serializable() {
		return &step.Route
	}
	least, knowsLeast := r.params.integer(&step.Range.Least)
	most, knowsMost := r.params.integer(&step.Range.Most)
	if !knowsLeast || !knowsMost || most < least || uint64(most)-uint64(least) >= shardwire.MaxKeys {
		return &step.Route
	}
	route := new(physical.Route)
	for n := range most - least + 1 {
		route.Keys = append(route.Keys, physical.Key{Value: physical.Value{Text: strconv.FormatInt(least+n, 10), Type: pgtype.Int8OID}, Column: step.Range.Column})
	}
	return route
}

// anyShard is the session's, unless that is out of service.
func (r *Run) anyShard() int {
	near := r.env.anyShard()
	if shard := r.x.cluster.ServingFrom(near); shard < r.env.Catalog.Shards {
		return shard
	}
	return near
}

func (r *Run) firstOrStandIn() int {
	if shard := r.x.cluster.FirstOrStandIn(r.env.anyShard()); shard < r.env.Catalog.Shards && len(r.env.Catalog.Temporary) == 0 {
		return shard
	}
	return 0
}

// appendTargets sorts hashes, and appends the shards that own them, in ascending order.
func appendTargets(targets []target, hashes []uint64, ranges *shardkey.Ranges) []target {
	slices.Sort(hashes)
	first := len(targets)
	for hashes = slices.Compact(hashes); len(hashes) > 0; {
		t, position, n := target{shard: ranges.Shard(hashes[0])}, ranges.Position(hashes[0]), 1
		for n < len(hashes) && ranges.Position(hashes[n]) == position {
			n++
		}
		if t.keys.All = n > shardwire.MaxKeys; !t.keys.All {
			t.keys.Hashes = hashes[:n:n]
		}
		targets, hashes = append(targets, t), hashes[n:]
	}
	slices.SortFunc(targets[first:], func(a, b target) int { return a.shard - b.shard })
	return targets
}

// turn returns the turn of the row that t names, or zero if a value cannot be read here.
func (r *Run) turn(t *plan.Turn) uint64 {
	if t == nil {
		return 0
	}
	turn := t.Seed
	for i := range t.Values {
		var buf [1]uint64
		hashes, ok := r.params.appendHashes(buf[:0], &t.Values[i])
		if !ok || len(hashes) != 1 {
			return 0
		}
		turn = shardwire.MixHash(turn, hashes[0])
	}
	return cmp.Or(turn, 1)
}
