// Package foresee finds the parts of a schema that work now, and may be refused once a first split or a new placement has spread rows.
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

// Losses returns what works under one catalog and may stop under two, each reason once.
func Losses(ctx context.Context, one, two *catalog.Catalog, ask Ask) ([]catalog.Hazard, error) {
	describers, err := newDescribers(ctx, ask)
	if err != nil {
		return nil, err
	}
	losses := two.Hazards()
	if one.Shards > 1 {
		known := one.Hazards()
		losses = slices.DeleteFunc(losses, func(h catalog.Hazard) bool { return slices.Contains(known, h) })
	}
	for _, f := range two.UserFunctions() {
		if isCallable(one.FunctionByOID(f.OID)) && !isCallable(f) {
			losses = append(losses, catalog.Hazard{Reason: "the " + f.Refusal().Message, Hint: f.Refusal().Hint})
			continue
		}
		for _, sql := range statementsOf(f) {
			refusal, err := lost(ctx, one, two, describers.ofFunction(f.OID), sql)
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
			refusal, err := lost(ctx, one, two, describers.ofRelation(r.OID), use.sql)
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

// List gives each loss a line.
func List(losses []catalog.Hazard) string {
	var list strings.Builder
	for _, loss := range losses {
		list.WriteString("- " + loss.Reason + ". " + loss.Hint + "\n")
	}
	return list.String()
}

func isCallable(f *catalog.Function) bool {
	return f.Reach != catalog.Unknown || f.ChangesSchema || f.RunsAsQuery()
}

// lost returns the refusal that a statement gets under two, if it gets none under one.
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
