package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A declared function sees one shard, so a lookup of another key would silently miss its rows. This file
// catches the lookups that the words give away. A key that is held in a variable or computed is taken on trust.

const strayHint = "In each statement on a distributed table, compare its shard key with the key that the function runs for. Use other keys from the client."

func strayHintFor(f *Function) string {
	if f.Declared {
		return strayHint
	}
	return declareHint
}

// equality is a comparison of a column with something.
type equality struct {
	statement int
	column    string
	with      operand
}

// operand is the name or constant that stands next to an equals sign.
type operand struct {
	qualifier, text string
	constant        bool
}

func (s *scanner) noteEquality(i int) {
	if s.at(i) != "=" || i == 0 || i+1 == len(s.words) {
		return
	}
	left, right := i-1, i+1
	for s.at(left-1) == "::" && left >= 2 {
		left -= 2
	}
	for s.at(right+1) == "." && right+2 < len(s.words) {
		right += 2
	}
	a, b := s.operand(left), s.operand(right)
	s.equalities = append(s.equalities, equality{s.semicolons, a.text, b}, equality{s.semicolons, b.text, a})
}

func (s *scanner) operand(i int) operand {
	o := operand{text: s.words[i].text}
	if s.at(i-1) == "." && i >= 2 {
		o.qualifier = s.words[i-2].text
	}
	o.constant = !s.words[i].name && strings.ContainsAny(o.text[:min(1, len(o.text))], "0123456789'") || s.at(i) == "any"
	return o
}

// strays says why the code visibly looks beyond one key, or returns "". isOther recognises the names of other keys.
func (c *code) strays(named map[string][]*Relation, isOther func(operand) bool) string {
	for _, m := range c.mentions {
		for _, r := range named[m.Name.Name] {
			if !m.table || m.inserted || r.Kind != Distributed || m.Schema != "" && m.Schema != r.Schema {
				continue
			}
			if !c.confines(m.statement, r, named, isOther) {
				return fmt.Sprintf("uses %s without comparing its shard key %s with the function's own key", r.Name, r.KeyColumn().Name)
			}
		}
	}
	return ""
}

// confines reports whether a statement compares r's key with what may be the right key.
func (c *code) confines(statement int, r *Relation, named map[string][]*Relation, isOther func(operand) bool) bool {
	// A table of the same name in another schema may be the one that is meant.
	return slices.ContainsFunc(named[r.Name], func(r *Relation) bool {
		return r.Kind == Distributed && slices.ContainsFunc(c.equalities, func(e equality) bool {
			return e.statement == statement && e.column == r.KeyColumn().Name && !e.with.constant && !isOther(e.with)
		})
	})
}

// isOtherArgument reports whether o names an argument of f other than its key.
func (f *Function) isOtherArgument(o operand) bool {
	if f.KeyArgument == 0 || o.qualifier != "" && o.qualifier != f.Name {
		return false
	}
	for i, a := range f.Arguments {
		if o.text == a.Name || o.text == "$"+strconv.Itoa(i+1) {
			return i+1 != f.KeyArgument
		}
	}
	return false
}

// triggerStrays is code.strays for f as a trigger of r, whose key is that of NEW and OLD.
func (c *Catalog) triggerStrays(r *Relation, f *Function) string {
	if r.Kind != Distributed || f.Reach != OneKey || f.code == nil {
		return ""
	}
	if !f.Declared {
		return c.unproven(r, f)
	}
	return f.code.strays(c.bareNamed, func(o operand) bool {
		return (o.qualifier == "new" || o.qualifier == "old") && o.text != r.KeyColumn().Name
	})
}
