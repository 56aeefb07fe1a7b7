package plan

import (
	"context"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// Naming a type takes USAGE on its schema, which a statement does not need to pass the type's values on.
// A rewrite that can do without the name asks first, and its Program serves only callers who get the same answers.

// usage is whether a caller may name a type, and so the others in its schema.
type usage struct {
	schema, name string
	granted      bool
}

func (u usage) ask(ctx context.Context, d Describer) (bool, error) {
	_, err := d.Describe(ctx, "SELECT NULL::"+sqltext.Quote(u.schema)+"."+sqltext.Quote(u.name), nil)
	if err != nil && sqlerr.From(err).Code == "42501" {
		return false, nil
	}
	return err == nil, err
}

// mayName reports whether the caller may name a type. If asking fails, so does the Program.
func (b *builder) mayName(schema, name string) bool {
	if slices.ContainsFunc(b.bound.Tables, func(t *scope.Source) bool {
		return t.Relation != nil && t.Relation.Schema == schema && scope.ViewBehind(t.Table) < 0
	}) || slices.ContainsFunc(b.views, func(v scope.View) bool { return v.Relation.Schema == schema && scope.ViewBehind(v.Name) < 0 }) {
		return true // the statement needs that itself
	}
	if i := slices.IndexFunc(b.usages, func(u usage) bool { return u.schema == schema }); i >= 0 {
		return b.usages[i].granted
	}
	u := usage{schema: schema, name: name}
	if b.usageErr == nil {
		u.granted, b.usageErr = u.ask(b.ctx, b.describer)
	}
	b.usages = append(b.usages, u)
	return u.granted
}

// Personal reports whether the Program depends on the caller's rights, and so must be asked for at each run.
func (p *Program) Personal() bool { return p.Check != "" || p.Rights != nil || p.usages != nil }

// fits reports whether the caller may name what the one that the Program was made for could, and no more.
func (p *Program) fits(ctx context.Context, d Describer) (bool, error) {
	for _, u := range p.usages {
		if granted, err := u.ask(ctx, d); err != nil || granted != u.granted {
			return false, err
		}
	}
	return true, nil
}
