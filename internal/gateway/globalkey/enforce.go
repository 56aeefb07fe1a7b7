package globalkey

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/relocate"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// A foreign key is enforced as PostgreSQL does it, by queries. A new child locks its parent FOR KEY SHARE, until the commit.
// Whoever removes that parent therefore waits for the child, and by the lock rule then sees it on whichever shard it is.
//
// A value breaks the key only if a child has it and no parent does, when it is checked. So a note may be outdated.

// check returns the violation of a key, if one of these subjects of an event breaks it.
func (c *Checker) check(x *catalog.Crossing, e event, subjects []subject) error {
	of := x.To
	if e == refers {
		of = x.From
	}
	parents, children := search{cat: c.Catalog, in: x.To, of: of, subjects: subjects}, search{cat: c.Catalog, in: x.From, of: of, subjects: subjects}
	tests := []func([]int) ([]int, error){
		func(among []int) ([]int, error) { return c.withChildren(children, among) },
		func(among []int) ([]int, error) { return c.withoutParent(x, parents, among) },
	}
	switch e {
	case refers:
		slices.Reverse(tests)
	case restricted:
		tests = tests[:1]
	}
	broken := positionsOf(subjects)
	for _, test := range tests {
		var err error
		if broken, err = test(broken); err != nil || len(broken) == 0 {
			return err
		}
	}
	return c.orphaned(x, e, subjects[broken[0]])
}

// contested returns the positions of the subjects that may break a key now. An action that makes another break it leaves a note of its own.
func (c *Checker) contested(x *catalog.Crossing, e event, subjects []subject) ([]int, error) {
	if e == refers {
		return c.withoutParent(x, search{cat: c.Catalog, in: x.To, of: x.From, subjects: subjects}, positionsOf(subjects))
	}
	return c.look(search{cat: c.Catalog, in: x.From, of: x.To, subjects: subjects}, positionsOf(subjects))
}

func positionsOf(subjects []subject) []int {
	positions := make([]int, len(subjects))
	for i := range positions {
		positions[i] = i
	}
	return positions
}

// share is the positions of the subjects that a shard may have rows for, and the shard keys of those.
type share struct {
	positions []int
	keys      shardwire.Keys
}

type shares map[int]*share

func (s shares) add(shard, position int, keys shardwire.Keys) {
	if s[shard] == nil {
		s[shard] = new(share)
	}
	s[shard].positions = append(s[shard].positions, position)
	s[shard].keys.Add(keys)
}

var anyKey = shardwire.Keys{All: true}

// route sends each subject to all the shards that may have rows for it.
func (s search) route(among []int) shares {
	to, key := shares{}, s.in.ShardKey()
	for _, at := range among {
		if key >= 0 {
			if hash, ok := s.in.Columns[key].Base.Hash(s.key(s.subjects[at], key)); ok {
				to.add(s.cat.Ranges.Shard(hash), at, shardwire.Keys{Hashes: []uint64{hash}})
				continue
			}
		}
		for shard := 0; shard == 0 || shard < s.cat.Shards && s.in.Table.Kind == catalog.Distributed; shard++ {
			to.add(shard, at, anyKey)
		}
	}
	return to
}

// ask runs a statement on each share, with like's Effect, Options and Access, and returns the positions that they give.
// Unless it is Blind, it counts as a statement of its own, which sees the commits that earlier ones have waited for.
func (c *Checker) ask(s search, to shares, like shardwire.Statement, sql func(match string) string) (found []int, err error) {
	var parts []txn.Statement
	for i, shard := range slices.Sorted(maps.Keys(to)) {
		part := s.statement(sql(s.match(shard, c.Strays != nil && c.Strays(shard))), to[shard].positions)
		part.Effect, part.Options, part.Access = like.Effect, part.Options|like.Options, like.Access
		part.Access.Keys.Add(to[shard].keys)
		parts = append(parts, txn.Statement{Statement: part, Shard: shard, Joined: i > 0 || like.Access.Blind()})
	}
	if parts == nil {
		return nil, nil
	}
	answers, err := c.Run(parts)
	if err != nil {
		return nil, withoutContext(err)
	}
	for i, messages := range answers {
		var numbers []int
		rows, err := pgwire.Rows(messages)
		if err != nil || len(rows) != 1 || len(rows[0]) != 1 || rows[0][0] != nil && json.Unmarshal(rows[0][0], &numbers) != nil {
			return nil, errMalformed
		}
		for _, n := range numbers {
			found = append(found, to[parts[i].Shard].positions[n-1])
		}
		c.Notices = append(c.Notices, OnlyNotices(messages)...)
	}
	slices.Sort(found)
	return slices.Compact(found), nil
}

const keyShare = " FOR KEY SHARE OF t"

// withChildren returns the subjects that some child has. It locks those children, and so waits for whoever is removing them.
func (c *Checker) withChildren(s search, among []int) (_ []int, err error) {
	// Most searches find nothing, and need no branch.
	if among, err = c.look(s, among); err != nil {
		return nil, err
	}
	like := shardwire.Statement{Effect: shardwire.Writes, Access: plainAccess()}
	like.Access.Reads = c.Catalog.Roots(s.in.Table.OID)
	like.Access.Refers = like.Access.Reads
	locked, err := c.ask(s, s.route(among), like, func(match string) string { return s.query(match, keyShare) })
	if err != nil {
		return nil, err
	}
	return locked, c.confirmGone(s, without(among, locked))
}

// look returns the subjects that some row has, at one snapshot of all shards.
func (c *Checker) look(s search, among []int) ([]int, error) {
	like := shardwire.Statement{Access: plainAccess()}
	like.Access.Reads = c.Catalog.Roots(s.in.Table.OID)
	return c.ask(s, s.route(among), like, func(match string) string { return s.query(match, "") })
}

// confirmGone follows locks that have found no row. They also miss one that changes shards meanwhile.
func (c *Checker) confirmGone(s search, among []int) error {
	found, err := c.look(s, among)
	if len(found) > 0 {
		return txn.Restart("a concurrent transaction has moved a row that a foreign key names, or added one")
	}
	return err
}

// without takes a sorted list.
func without(among, found []int) []int {
	return slices.DeleteFunc(slices.Clone(among), func(at int) bool {
		_, ok := slices.BinarySearch(found, at)
		return ok
	})
}

// withoutParent returns the subjects that no parent has, and locks the others' parents.
func (c *Checker) withoutParent(x *catalog.Crossing, s search, among []int) (_ []int, err error) {
	places := []func() (shares, error){
		func() (shares, error) { return c.beside(x, among), nil },
		func() (shares, error) { return c.locate(s, among) },
		func() (shares, error) { return s.route(among), nil },
	}
	for i := 0; i < len(places) && err == nil && len(among) > 0; i++ {
		var to shares
		if to, err = places[i](); err == nil {
			among, err = c.lockParents(s, to, among)
		}
	}
	if err != nil {
		return nil, err
	}
	return among, c.confirmGone(s, among)
}

// beside guesses that parents are on their children's one shard, if both tables go by a column of the same name, such as a tenant.
func (c *Checker) beside(x *catalog.Crossing, among []int) shares {
	child, parent := x.From.Table, x.To.Table
	if len(c.sources) != 1 || child.Kind != catalog.Distributed || parent.Kind != catalog.Distributed ||
		x.To.ShardKey() >= 0 || child.KeyColumn().Name != parent.KeyColumn().Name {
		return nil
	}
	return shares{c.sources[0]: {positions: among, keys: anyKey}}
}

// lockParents returns those of some subjects that it has not found.
func (c *Checker) lockParents(s search, to shares, among []int) ([]int, error) {
	like := shardwire.Statement{Effect: shardwire.Writes, Access: plainAccess()}
	like.Access.Sight, like.Access.Refers = shardwire.Blind, c.Catalog.Roots(s.in.Table.OID)
	found, err := c.ask(s, to, like, func(match string) string { return s.query(match, keyShare) })
	return without(among, found), err
}

// locate asks the entries of a global key where parents are likely to be. It names no shard keys, since the lock lets a row's key change.
func (c *Checker) locate(s search, among []int) (shares, error) {
	k, columns := c.keyOn(s.in)
	if k.GlobalKey == nil {
		return nil, nil
	}
	wanted, digests := map[Value][]int{}, map[int][]Digest{}
	for _, at := range among {
		spellings, known := make([][]byte, len(columns)), true
		for i := 0; i < len(columns) && known; i++ {
			spellings[i], known = Spell(s.in.Columns[columns[i]].Base, s.key(s.subjects[at], columns[i]))
		}
		if v := (Value{k, DigestOf(spellings)}); known {
			shard := c.Catalog.Ranges.Shard(v.Digest.hash())
			wanted[v], digests[shard] = append(wanted[v], at), append(digests[shard], v.Digest)
		}
	}
	var parts []txn.Statement
	for _, shard := range slices.Sorted(maps.Keys(digests)) {
		part := Find(c.Catalog, k, digests[shard]...)
		part.Joined, part.Access.Sight = true, shardwire.Blind
		parts = append(parts, part)
	}
	answers, err := c.Run(parts)
	if err != nil {
		return nil, withoutContext(err)
	}
	entries, to := map[Value]Entry{}, shares{}
	for _, messages := range answers {
		if err := readEntries(messages, k, entries); err != nil {
			return nil, err
		}
	}
	for v, entry := range entries {
		for _, at := range wanted[v] {
			to.add(c.Catalog.Ranges.Shard(entry.Owner), at, anyKey)
		}
	}
	return to, nil
}

// keyOn returns a global key that locates the rows of a side, and each part's position among the side's columns.
func (c *Checker) keyOn(side catalog.KeySide) (catalog.TableKey, []int) {
	for i := range side.Table.GlobalKeys {
		k := &side.Table.GlobalKeys[i]
		var columns []int
		for _, part := range k.Parts {
			columns = append(columns, slices.IndexFunc(side.Columns, part.Compares))
		}
		if side.ShardKey() < 0 && c.Catalog.Locates(k) && k.Predicate == "" && !slices.Contains(columns, -1) {
			return c.Catalog.TableKeys()[k.ID], columns
		}
	}
	return catalog.TableKey{}, nil
}

// act carries out a key's action.
func (c *Checker) act(x *catalog.Crossing, e event, subjects []subject) error {
	s := search{cat: c.Catalog, in: x.From, of: x.To, subjects: subjects}
	columns, sets := s.assignments(x, e)
	key := x.From.ShardKey()
	relocates := key >= 0 && slices.Contains(columns, x.Columns[key])
	if relocates {
		if why := c.Catalog.RelocationObstacle(x.From.Table, columns); why != "" {
			moving, err := c.withChildren(s, positionsOf(s.subjects))
			if len(moving) > 0 {
				return catalog.CannotRelocate(x.From.Table, why)
			}
			return err
		}
	}
	like, err := c.Plan(s.standIn(columns))
	if err != nil {
		return err
	}
	kind, privilege, returning := catalog.Delete, "DELETE", ""
	if sets != nil {
		kind, privilege = catalog.Update, "UPDATE"
	}
	if roles := c.Catalog.RolesOfAction(x.From.Table, kind); roles.Actor {
		returning = " RETURNING sluice.require_actor(" + sqltext.Literal(x.Name) + ")"
		if !roles.Owner {
			s.privilege = privilege
		}
	}
	to, action := s.route(positionsOf(s.subjects)), func(match string) string { return s.action(match, sets, returning) }
	if !relocates {
		_, err = c.ask(s, to, like, action)
		return err
	}
	// A new shard key is stored on the old shard first, where it must not meet a stray.
	like.Access.Keys, like.Access.Care = anyKey, like.Access.Care&^(shardwire.Sifted|shardwire.Flat)
	if _, err = c.ask(s, to, like, func(match string) string { return relocate.Allow(action(match)) }); err != nil {
		return err
	}
	carrier := c.Carrier
	carrier.Follows = true
	return carrier.Carry(slices.Sorted(maps.Keys(to)))
}
