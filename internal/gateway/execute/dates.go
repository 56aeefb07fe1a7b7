package execute

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// checkDateStyle refuses to gather dates in a style other than ISO. The others need
// not read back as the same value: India's "IST", for one, is read as Israel's.
func (e *execution) checkDateStyle(step *physical.Step) error {
	r := e.run
	if writesISO(r.env.Settings) {
		return nil
	}
	s, err := e.statement(step, e.tables, nil)
	if err != nil {
		return err
	}
	d, err := r.x.describe(&r.env, s.SQL, s.ParamTypes)
	if slices.ContainsFunc(d.Columns, func(c plan.Column) bool { return r.env.Catalog.HoldsDates(c.Type) }) {
		return sqlerr.Unsupported("SET DateStyle = ISO, and format dates with to_char().", "dates cannot pass between shards under this DateStyle")
	}
	return err
}

// checkClock refuses a value that shards would each read from their own clocks.
func checkClock(c *catalog.Catalog, oid uint32, value []byte) error {
	if catalog.MentionsClock(value) && c.MayTakeClock(oid, string(value)) {
		return sqlerr.Unsupported("Use now() or CURRENT_DATE, or give the time itself.", "a shard would read %q from its own clock", value)
	}
	return nil
}

// checkClockParams is checkClock for the client's parameters of a step.
func (e *execution) checkClockParams(step *physical.Step) error {
	p := &e.run.params
	for i, value := range p.values {
		if !p.valueFormats.Binary(i) && e.run.env.Catalog.ReadsClock(typeAt(p.types, i)) {
			err := checkClock(e.run.env.Catalog, typeAt(p.types, i), value)
			if err != nil && (step.Verbatim || slices.Contains(step.Args, physical.Arg{Source: physical.FromClient, Index: i})) {
				return err
			}
		}
	}
	return nil
}

func writesISO(settings shardwire.Settings) bool {
	style := settings.Get("datestyle")
	return style == "" || strings.Contains(strings.ToUpper(style), "ISO")
}
