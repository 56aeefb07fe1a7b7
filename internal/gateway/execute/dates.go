package execute

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/sqltext"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// dateTypes are date, timestamp and timestamptz, their ranges and multiranges, and the arrays of all those.
var dateTypes = []uint32{
	pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
	pgtype.DateArrayOID, pgtype.TimestampArrayOID, pgtype.TimestamptzArrayOID,
	pgtype.DaterangeOID, pgtype.TsrangeOID, pgtype.TstzrangeOID,
	pgtype.DaterangeArrayOID, pgtype.TsrangeArrayOID, pgtype.TstzrangeArrayOID,
	pgtype.DatemultirangeOID, pgtype.TsmultirangeOID, pgtype.TstzmultirangeOID,
	pgtype.DatemultirangeArrayOID, pgtype.TsmultirangeArrayOID, pgtype.TstzmultirangeArrayOID,
}

// checkDateStyle refuses to gather dates in a style other than ISO. The others need
// not read back as the same value: India's "IST", for one, is read as Israel's.
func (e *execution) checkDateStyle(step *plan.Step) error {
	r := e.run
	if writesISO(r.env.Settings) {
		return nil
	}
	s, err := e.statement(step, e.tables, nil)
	if err != nil {
		return err
	}
	d, err := r.x.describe(&r.env, s.SQL, s.ParamTypes)
	if slices.ContainsFunc(d.Columns, func(c plan.Column) bool { return holdsDates(r.env.Catalog, c.Type) }) {
		return sqlerr.Unsupported("SET DateStyle = ISO, and format dates with to_char().", "dates cannot pass between shards under this DateStyle")
	}
	return err
}

// checkClock refuses a value that the copies of a reference table would each read from their own clocks.
func checkClock(value []byte) error {
	if sqltext.IsClockLiteral(string(value)) {
		return sqlerr.Unsupported("Use now() or CURRENT_DATE, or give the time itself.", "each copy of a reference table would read %q at another time", value)
	}
	return nil
}

func readsClock(cat *catalog.Catalog, oid uint32) bool {
	return oid == pgtype.TimeOID || oid == pgtype.TimetzOID || holdsDates(cat, oid)
}

// checkClockParams is checkClock for the client's parameters of a step.
func (e *execution) checkClockParams(step *plan.Step) error {
	p := &e.run.params
	for i, value := range p.values {
		used := step.Verbatim || slices.Contains(step.Args, plan.Arg{Source: plan.FromClient, Index: i})
		if used && !p.valueFormats.binary(i) && readsClock(e.run.env.Catalog, typeAt(p.types, i)) {
			if err := checkClock(value); err != nil {
				return err
			}
		}
	}
	return nil
}

func writesISO(settings shardwire.Settings) bool {
	for rest := string(settings); rest != ""; {
		var name, value string
		name, rest, _ = strings.Cut(rest, "\x00")
		if value, rest, _ = strings.Cut(rest, "\x00"); name == "datestyle" {
			return strings.Contains(strings.ToUpper(value), "ISO")
		}
	}
	return true
}

func holdsDates(cat *catalog.Catalog, oid uint32) bool {
	t := cat.TypeByOID(oid)
	if t == nil {
		return slices.Contains(dateTypes, oid)
	}
	return holdsDates(cat, t.Element) || slices.ContainsFunc(t.Fields, func(field uint32) bool { return holdsDates(cat, field) })
}
