package catalog

import "slices"

// isCitext reports whether t is the type of that extension. Users can make no base types of their own.
func (t *Type) isCitext() bool { return t != nil && t.Kind == Scalar && t.Name == "citext" }

// markCaseless tells the columns of type citext, and of domains over it, how they hash.
func (c *Catalog) markCaseless() {
	if c.typesByName["citext"] == nil {
		return
	}
	for _, r := range c.relations {
		r.Columns = slices.Clone(r.Columns)
		for i := range r.Columns {
			base := &r.Columns[i].Base
			base.Caseless = c.typeByOID[base.OID].isCitext()
		}
	}
}
