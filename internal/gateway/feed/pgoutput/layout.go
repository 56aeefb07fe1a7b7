package pgoutput

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Layout is a table and its publications as they were when a change was captured. pg_sluice.feed_layout writes it.
type Layout struct {
	Table        Table
	Publications []Publication
}

// Table is what a Relation message tells.
type Table struct {
	OID          uint32
	Schema, Name string
	// Identity is pg_class.relreplident.
	Identity string
	Columns  []Column
}

// Column is one of a table's. TypeSchema and TypeName are those of its base type.
type Column struct {
	Name                 string
	Type                 uint32
	Modifier             int32
	TypeSchema, TypeName string
	// Key says that it is part of the replica identity.
	Key bool
}

// Publication is how one publishes the table.
type Publication struct {
	Name string
	// Actions has the letters of those that it publishes.
	Actions string
	// Shown, if set, is the ancestor as which a partition is published, Level - 1 steps above it.
	Shown *Table
	Level int
	// Columns names those that are published.
	Columns []string
	Filter  string
}

// route is what a consumer's publications make of a Layout together.
type route struct {
	own *Table
	// shown is the table that messages name, with only its published columns. Sources has the position of each in a captured row.
	shown   Table
	sources []int
	actions string
	// filters has, for each publication that counts, its actions and its digit's position, or -1 if it has no filter.
	filters []filter
}

type filter struct {
	actions string
	digit   int
}

// routeOf follows PostgreSQL: all publications add their actions, and those that name the highest ancestor decide the rest.
func routeOf(l *Layout, names []string) (*route, error) {
	r, digits := &route{own: &l.Table}, 0
	var deciding []Publication
	for _, p := range l.Publications {
		f := filter{p.Actions, -1}
		if p.Filter != "" {
			f.digit = digits
			digits++
		}
		if !slices.Contains(names, p.Name) || p.Actions == "" {
			continue
		}
		r.actions += p.Actions
		if len(deciding) == 0 || p.Level > deciding[0].Level {
			deciding, r.filters = []Publication{p}, []filter{f}
		} else if p.Level == deciding[0].Level {
			deciding, r.filters = append(deciding, p), append(r.filters, f)
		}
	}
	if deciding == nil {
		return r, nil
	}
	first := deciding[0]
	r.shown = cmp.Or(first.Shown, r.own).with(first.Columns)
	if slices.ContainsFunc(deciding, func(p Publication) bool { return !slices.Equal(p.Columns, first.Columns) }) {
		return nil, sqlerr.New(sqlerr.CodeUnsupported, `cannot use different column lists for table "%s.%s" in different publications`, r.shown.Schema, r.shown.Name)
	}
	for _, shown := range r.shown.Columns {
		r.sources = append(r.sources, slices.IndexFunc(r.own.Columns, func(c Column) bool { return c.Name == shown.Name }))
	}
	return r, nil
}

// showsAs reports whether two routes describe their table alike. A consumer keeps one description for all partitions of a root.
func (r *route) showsAs(other *route) bool {
	a, b := &r.shown, &other.shown
	return r == other || a.OID == b.OID && a.Schema == b.Schema && a.Name == b.Name && a.Identity == b.Identity && slices.Equal(a.Columns, b.Columns)
}

func (t *Table) with(columns []string) Table {
	narrow := *t
	narrow.Columns = slices.DeleteFunc(slices.Clone(t.Columns), func(c Column) bool { return !slices.Contains(columns, c.Name) })
	return narrow
}

func (t *Table) columnNames() (names []string) {
	for _, c := range t.Columns {
		names = append(names, c.Name)
	}
	return names
}

// action returns what a change is to the consumer, or 0. An update that takes a row into or out of the filters is an insert or a delete.
func (r *route) action(c *Change) byte {
	if strings.IndexByte(r.actions, c.Action) < 0 || c.Action == 'T' && r.shown.OID != r.own.OID {
		return 0
	}
	var passes byte
	for _, f := range r.filters {
		switch {
		case strings.IndexByte(f.actions, c.Action) < 0:
		case f.digit < 0 || f.digit >= len(c.digits) || c.Action == 'T':
			return c.Action
		default:
			passes |= (c.digits[f.digit] - '0') | filtered
		}
	}
	switch passes {
	case filtered:
		return 0
	case filtered | newPasses:
		return 'I'
	case filtered | oldPasses:
		return 'D'
	}
	return c.Action
}

// filtered joins the bits of a digit, and says that there was one.
const filtered = 4
