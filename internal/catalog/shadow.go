package catalog

import "slices"

// MayShadow reports whether a user's function, or the operator that calls it, could be chosen where a built-in of its name
// was meant. It cannot if it takes a base type from an extension, as max(citext) does.
func (c *Catalog) MayShadow(f *Function) bool {
	return !slices.ContainsFunc(f.Arguments, func(a Argument) bool {
		t := c.TypeByOID(a.Type)
		return t != nil && t.Kind == Scalar
	})
}
