// Package foresee finds the parts of a schema that work on one shard and may be refused on two.
//
// It keeps no list of the planner's refusals. It has the planner itself try each relation's
// ordinary uses, and each function's calls, under both catalogs, and adds what shards check only at run time.
package foresee

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Describers describe statements with the rights of an object's owner.
type Describers interface {
	OfRelation(oid uint32) plan.Describer
	OfFunction(oid uint32) plan.Describer
}

// Losses returns what a second shard may stop, each reason once.
func Losses(ctx context.Context, one, two *catalog.Catalog, describers Describers) ([]catalog.Hazard, error) {
	losses := two.Hazards()
	for _, f := range two.UserFunctions() {
		if isCallable(one.FunctionByOID(f.OID)) && !isCallable(f) {
			losses = append(losses, catalog.Hazard{Reason: "the " + f.Refusal().Message, Hint: f.Refusal().Hint})
			continue
		}
		for _, sql := range f.FixedCalls() {
			refusal, err := lost(ctx, one, two, describers.OfFunction(f.OID), sql)
			if err != nil {
				return nil, err
			}
			if refusal != nil {
				losses = append(losses, catalog.Hazard{Reason: "in the function " + f.Name + ": " + refusal.Message, Hint: refusal.Hint})
			}
		}
	}
	for _, r := range two.Relations() {
		for _, use := range usesOf(two, r) {
			refusal, err := lost(ctx, one, two, describers.OfRelation(r.OID), use.sql)
			if err != nil {
				return nil, err
			}
			if refusal != nil {
				losses = append(losses, catalog.Hazard{Reason: use.verb + " " + r.Name + ": " + refusal.Message, Hint: refusal.Hint})
				break
			}
		}
	}
	slices.SortFunc(losses, func(a, b catalog.Hazard) int { return strings.Compare(a.Reason, b.Reason) })
	return slices.Compact(losses), nil
}

func isCallable(f *catalog.Function) bool { return f.Reach != catalog.Unknown || f.ChangesSchema }

// lost returns the refusal that a statement gets on two shards, if it gets none on one.
func lost(ctx context.Context, one, two *catalog.Catalog, d plan.Describer, sql string) (*sqlerr.Error, error) {
	after, err := refusalIn(try(ctx, two, d, sql))
	if after == nil {
		return nil, err
	}
	if before, err := refusalIn(try(ctx, one, d, sql)); before != nil || err != nil {
		return nil, err
	}
	return after, nil
}

// try plans a statement for the worst of its parameters' values.
func try(ctx context.Context, cat *catalog.Catalog, d plan.Describer, sql string) error {
	p, err := plan.New(cat, cat.Path("", catalog.DefaultSearchPath), sql)
	if err != nil {
		return err
	}
	q, ok := p.Statement.(*plan.Query)
	if !ok || q.Split != nil {
		return nil
	}
	route := q.Whole.Route
	if scatters := cat.Shards > 1 && (route.All || route.Keys != nil); !scatters && !q.Spreads {
		return nil
	}
	if oneKey := !route.All && !route.First && len(route.Keys) == 1 && !route.Keys[0].Array; oneKey && !q.Spreads {
		return nil
	}
	described, err := d.Describe(ctx, q.Describe, nil)
	if err == nil {
		_, err = q.Spread(ctx, d, plan.Caller{ParamTypes: described.Params})
	}
	return err
}

// refusalIn tells a refusal from a failure to find out. A statement that PostgreSQL itself rejects is neither.
func refusalIn(err error) (refusal *sqlerr.Error, _ error) {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if !ok {
		return nil, err
	}
	const limitClass = "54"
	switch {
	case e.Code == sqlerr.CodeUnsupported || e.Code == sqlerr.CodeInternal || e.Code[:2] == limitClass:
		return e, nil
	case slices.Contains([]string{"22", "23", "42", "P0"}, e.Code[:2]):
		return nil, nil
	}
	return nil, err
}
