package catalog

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// A description spells the names of other objects, in its types, expressions and queries. It is outdated when one of those is renamed.

// Holders returns the keys of the relations, functions and types whose descriptions may spell a name.
func (c *Catalog) Holders(name string) (keys []string) {
	// SQL and JSON may each escape the other characters.
	var part []byte
	for run := range strings.FieldsFuncSeq(name, func(r rune) bool { return r < ' ' || strings.ContainsRune(`"'\`, r) }) {
		if len(run) > len(part) {
			part = []byte(run)
		}
	}
	for key, o := range c.objects {
		if strings.ContainsRune("rft", rune(key[0])) && spells(o.text, part) {
			keys = append(keys, key)
		}
	}
	return keys
}

var arrayOfNames = regexp.MustCompile(`'::reg[a-z]+\[\]`)

// LooseHolders returns the keys of those that have a constant of a type such as regclass[]. PostgreSQL
// records no dependency for its elements, so any DDL may drop one, whose OID then stands in place of its name.
func (c *Catalog) LooseHolders() (keys []string) {
	for key, o := range c.objects {
		if o.loose && strings.ContainsRune("rft", rune(key[0])) {
			keys = append(keys, key)
		}
	}
	return keys
}

// spells reports whether text has part, other than within a longer word. An array type's name adds underscores to its element's.
func spells(text, part []byte) bool {
	isLetter := func(at int) bool { return at >= 0 && at < len(text) && text[at] != '_' && isWordRune(rune(text[at])) }
	for from := 0; len(part) > 0; {
		at := bytes.Index(text[from:], part)
		if at < 0 {
			return false
		}
		start, end := from+at, from+at+len(part)
		escaped := start >= 2 && bytes.IndexByte(text[max(0, start-6):start], '\\') >= 0 // as the n of a line's end is
		if (!isLetter(start-1) || escaped) && !isLetter(end) {
			return true
		}
		from = start + 1
	}
	return true
}

// HoldersOfColumn is Holders for a column of the tables or composite types of some name. Others' own columns of that name do not count.
func (c *Catalog) HoldersOfColumn(table, column string) []string {
	refers := func(k ForeignKey) bool {
		for r := c.relationByOID[k.Parent]; r != nil; r = c.relationByOID[r.Parent] {
			if r.Name == table || r.OtherParents != nil {
				return true
			}
		}
		return false
	}
	return slices.DeleteFunc(c.Holders(column), func(key string) bool {
		o := c.objects[key]
		if r, ok := o.value.(*Relation); ok && (r.Definition != "" || r.Policies != nil || slices.ContainsFunc(r.ForeignKeys, refers)) {
			return false
		}
		return key[0] != 'f' && !bytes.Contains(o.text, []byte(").")) // which selects a value's field
	})
}
