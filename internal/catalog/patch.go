package catalog

import (
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Most DDL concerns a few tables, and nothing that stored code can reach. Those tables are then derived apart from the
// rest, together with all that are linked to them. The result is what New would give. See journal/ddl-costs.md.

// patched returns the catalog of these objects, which differ from c's only at some keys. It returns nil if all must be derived anew.
func (c *Catalog) patched(objects map[string]object, keys []string) *Catalog {
	if slices.ContainsFunc(keys, func(key string) bool { return key[0] == 'f' || key[0] == 'h' }) {
		return nil
	}
	was, is := contentsOf(c.objects, keys), contentsOf(objects, keys)
	next := new(*c)
	next.objects = objects
	next.resetIndexes()
	next.replaceRoles(was.Roles, is.Roles)
	next.replaceTypes(was.Types, is.Types)
	if c.codeSeesTypes(next, was.Types, is.Types) {
		return nil
	}
	if was.Relations == nil && is.Relations == nil {
		return next
	}
	var gone, given []*Relation
	for _, oid := range c.linkedTo(slices.Concat(was.Relations, is.Relations)) {
		if r := c.relationByOID[oid]; r != nil {
			gone = append(gone, r)
		}
		if r, ok := objects[relationKey(oid)].value.(*Relation); ok {
			given = append(given, r)
		}
	}
	if slices.ContainsFunc(slices.Concat(gone, given), c.codeScope().reaches) {
		return nil
	}
	next.replaceRelations(gone, given)
	if next.traits() != c.traits() {
		return nil
	}
	return next
}

// traits are what anything that is derived may know of all relations together.
type traits struct{ spread, deferrable, sharesSequences, crossings bool }

func (c *Catalog) traits() traits {
	return traits{c.spread, c.Deferrable, c.SharesSequences, len(c.crossings) > 0}
}

// compareOIDs gives the order of objects' keys, which is that of a catalog's lists.
func compareOIDs(a, b uint32) int {
	var x, y [10]byte
	return slices.Compare(strconv.AppendUint(x[:0], uint64(a), 10), strconv.AppendUint(y[:0], uint64(b), 10))
}

// replaced returns a copy of a list in that order, less some elements and with others, which are in that order too.
func replaced[T any](list, gone, added []*T, oid func(*T) uint32) []*T {
	place := func(list []*T, x *T) int {
		at, _ := slices.BinarySearchFunc(list, x, func(a, b *T) int { return compareOIDs(oid(a), oid(b)) })
		return at
	}
	next := make([]*T, 0, len(list)+len(added))
	for len(gone)+len(added) > 0 {
		if len(added) == 0 || len(gone) > 0 && compareOIDs(oid(gone[0]), oid(added[0])) <= 0 {
			at := place(list, gone[0])
			next, list, gone = append(next, list[:at]...), list[at+1:], gone[1:]
		} else {
			at := place(list, added[0])
			next, list, added = append(append(next, list[:at]...), added[0]), list[at:], added[1:]
		}
	}
	if next = append(next, list...); len(next) == 0 {
		return nil
	}
	return next
}

func relationOID(r *Relation) uint32 { return r.OID }
func typeOID(t *Type) uint32         { return t.OID }

// regroup is replaced for the list that an index has under a name.
func regroup[T any](index map[string][]*T, name string, gone, added []*T, oid func(*T) uint32) {
	if index[name] = replaced(index[name], gone, added, oid); index[name] == nil {
		delete(index, name)
	}
}

func (c *Catalog) replaceRoles(gone, added []*Role) {
	if gone == nil && added == nil {
		return
	}
	c.roles, c.roleByOID = maps.Clone(c.roles), maps.Clone(c.roleByOID)
	for _, r := range gone {
		delete(c.roles, r.Name)
		delete(c.roleByOID, r.OID)
	}
	c.addRoles(added)
}

func (c *Catalog) replaceTypes(gone, added []*Type) {
	if gone == nil && added == nil {
		return
	}
	c.typesByName, c.typeByOID = maps.Clone(c.typesByName), maps.Clone(c.typeByOID)
	for _, t := range gone {
		delete(c.typeByOID, t.OID)
		regroup(c.typesByName, t.Name, []*Type{t}, nil, typeOID)
	}
	for _, t := range added {
		c.typeByOID[t.OID] = t
		regroup(c.typesByName, t.Name, nil, []*Type{t}, typeOID)
	}
	c.types = replaced(c.types, gone, added, typeOID)
	if isCollated := func(t *Type) bool { return t.Collated }; slices.ContainsFunc(slices.Concat(gone, added), isCollated) {
		c.Collated = slices.ContainsFunc(c.types, isCollated)
	}
}

// replaceRelations derives some relations, in place of others. No relation that stays has a link to any of them.
func (c *Catalog) replaceRelations(gone, given []*Relation) {
	c.relationByOID, c.bareNamed = maps.Clone(c.relationByOID), maps.Clone(c.bareNamed)
	for _, r := range gone {
		delete(c.relationByOID, r.OID)
		regroup(c.bareNamed, r.Name, []*Relation{r}, nil, relationOID)
	}
	part := *c
	part.relations, part.tableKeys = nil, map[string]TableKey{}
	part.resetIndexes()
	for _, r := range given {
		r = part.addRelation(r)
		regroup(c.bareNamed, r.Name, nil, []*Relation{r}, relationOID)
	}
	part.linkRelations()
	part.checkRelations()

	stays := func(r *Relation) bool { return c.relationByOID[r.OID] == r }
	for id, k := range c.tableKeys {
		if stays(k.Table) {
			part.tableKeys[id] = k
		}
	}
	for id, x := range c.crossings {
		if stays(x.From.Table) {
			part.crossings[id] = x
		}
	}
	c.relations, c.tableKeys, c.crossings = replaced(c.relations, gone, part.relations, relationOID), part.tableKeys, part.crossings
	c.spread, c.Deferrable, c.SharesSequences = false, false, false
	for _, r := range c.relations {
		c.spread, c.Deferrable, c.SharesSequences = c.spread || r.Spread(), c.Deferrable || r.Deferrable, c.SharesSequences || r.Shared
	}
}

// findLinks returns the relations that r's description names: its parents, those that it refers to or reads, and its sequences.
func (r *Relation) findLinks() []uint32 {
	links := slices.Concat([]uint32{r.Parent}, r.OtherParents, r.Reads)
	for _, k := range r.ForeignKeys {
		links = append(links, k.Parent)
	}
	for _, column := range r.Columns {
		links = append(links, column.Sequence)
	}
	return slices.DeleteFunc(links, func(oid uint32) bool { return oid == 0 })
}

// linkedTo returns in order the OIDs of some relations, and of all that a chain of their links or c's joins to them, in either direction.
func (c *Catalog) linkedTo(relations []*Relation) []uint32 {
	near := map[uint32][]uint32{}
	for _, list := range [][]*Relation{c.relations, relations} {
		for _, r := range list {
			for _, oid := range r.links {
				near[r.OID], near[oid] = append(near[r.OID], oid), append(near[oid], r.OID)
			}
		}
	}
	var next []uint32
	for _, r := range relations {
		next = append(next, r.OID)
	}
	found := map[uint32]bool{}
	for ; len(next) > 0; next = next[1:] {
		if !found[next[0]] {
			found[next[0]], next = true, append(next, near[next[0]]...)
		}
	}
	return slices.SortedFunc(maps.Keys(found), compareOIDs)
}

// codeSeesTypes reports whether anything that is derived could tell next, in which some types have replaced others, from c.
func (c *Catalog) codeSeesTypes(next *Catalog, gone, added []*Type) bool {
	scope, altered := c.codeScope(), map[uint32]bool{}
	for _, t := range slices.Concat(gone, added) {
		was, is := c.typeByOID[t.OID], next.typeByOID[t.OID]
		if was != nil && is != nil && isSameType(*was, *is) {
			continue
		}
		if t.code != nil || t.isCitext() || scope.mentions(t.Name) {
			return true
		}
		altered[t.OID] = was != nil && is != nil
		// Code takes a name for a field of any type that has one so called.
		for i, name := range t.FieldNames {
			if scope.mentions(name) && c.hasField(name, t.Fields[i]) != next.hasField(name, t.Fields[i]) {
				return true
			}
		}
	}
	maps.DeleteFunc(altered, func(_ uint32, stays bool) bool { return !stays }) // all that had a part in the others have changed too
	return len(altered) > 0 && next.usesAny(altered, scope)
}

// isSameType ignores the OIDs on other shards, from which nothing is derived.
func isSameType(a, b Type) bool {
	a.OIDs, a.code, b.OIDs, b.code = nil, nil, nil, nil
	return reflect.DeepEqual(a, b)
}

func (c *Catalog) hasField(name string, oid uint32) bool {
	return slices.ContainsFunc(c.types, func(t *Type) bool {
		i := slices.Index(t.FieldNames, name)
		return i >= 0 && t.Fields[i] == oid
	})
}

// usesAny reports whether a function, cast or further type has one of these types, or an array of one. It adds those arrays.
func (c *Catalog) usesAny(types map[uint32]bool, scope *codeScope) bool {
	// Most types are built in, and need no look into the map.
	among := func(oid uint32) bool { return oid >= FirstUserOID && types[oid] }
	for _, t := range c.types {
		if t.Kind == Array && among(t.Element) {
			if types[t.OID] = true; scope.mentions(t.Name) {
				return true
			}
		}
	}
	return slices.ContainsFunc(c.types, func(t *Type) bool {
		return t.Kind != Array && among(t.Element) || slices.ContainsFunc(t.Fields, among)
	}) || slices.ContainsFunc(c.functions, func(f *Function) bool { return among(f.Result) || slices.ContainsFunc(f.Types, among) }) ||
		slices.ContainsFunc(c.hooks.Casts, func(cast Cast) bool { return among(cast.From) || among(cast.To) })
}

// codeScope is all that deriving a catalog's functions and domains may have looked at.
type codeScope struct {
	// words are those of their text, and of the definitions of the relations that they use.
	words     map[string]bool
	relations map[uint32]bool
	// open says that there is no telling.
	open bool
}

func (c *Catalog) findCodeScope() *codeScope {
	s := &codeScope{words: map[string]bool{}, relations: map[uint32]bool{}, open: c.Hidden.CallsAnything}
	footprints := []Footprint{c.HiddenFootprint}
	for _, f := range c.functions {
		s.open, footprints = s.open || f.CallsAnything, append(footprints, f.Footprint)
		s.read(f.Source)
		s.read(f.Names...)
		for _, oid := range append([]uint32{f.Result}, f.Types...) {
			if t := c.typeByOID[oid]; t != nil { // a row type stands for its table
				s.read(t.Name)
			}
		}
	}
	for _, t := range c.types {
		s.read(t.Checks...)
	}
	for _, footprint := range footprints {
		for oid := range footprint {
			s.relations[oid] = true
		}
	}
	for _, r := range c.relations {
		if s.relations[r.OID] || r.Triggers != nil || r.Policies != nil {
			s.read(slices.Concat([]string{r.Definition}, r.Policies, r.Checks)...)
			for _, column := range r.Columns {
				s.read(column.Default)
			}
		}
	}
	return s
}

func isWordRune(r rune) bool {
	return r >= utf8.RuneSelf || r == '_' || r >= '0' && r <= '9' || r|0x20 >= 'a' && r|0x20 <= 'z'
}

func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !isWordRune(r) })
}

func (s *codeScope) read(texts ...string) {
	for _, text := range texts {
		s.open = s.open || strings.Contains(text, `&"`) // U&"..." can spell any name
		for _, word := range wordsOf(text) {
			s.words[word] = true
		}
	}
}

// uncutName is a length up to which a name is surely whole. PostgreSQL cuts one at 63 bytes, or before a character that crosses that.
const uncutName = 59

func (s *codeScope) mentions(name string) bool {
	lacks := func(word string) bool { return !s.words[word] }
	return s.open || len(s.words) > 0 && (len(name) > uncutName || !slices.ContainsFunc(wordsOf(name), lacks))
}

func (s *codeScope) reaches(r *Relation) bool {
	return r.Triggers != nil || len(r.Calls)+len(r.Computes)+len(r.Policies) > 0 || s.relations[r.OID] || s.mentions(r.Name)
}
