package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// A call's query runs to its end, where PostgreSQL would go only as far as a loop or cursor has fetched.

// pacedCalls returns the calls in which f could tell the difference, if their queries have volatile functions or lock rows.
func (c *Catalog) pacedCalls(f *Function) map[int]routine.Want {
	paced, sites := map[int]routine.Want{}, f.layout().Sites
	for i := range f.calls {
		s := new(sites[i])
		// Whoever calls an SQL function in a select list takes its rows one by one.
		isResult := f.Language == "sql" && f.ReturnsSet && i == len(sites)-1
		s.Leaves = s.Leaves || isResult
		switch {
		case s.Opens && (f.ReturnsCursor || !f.whole.Fetches() && c.seesQueryRun(f, s, sites)):
			paced[i] = routine.WantHandedOn
		case s.Opens && c.seesQueryRun(f, s, sites):
			paced[i] = routine.WantCursor
		case isResult && c.onlyDraws(f, s):
			paced[i] = routine.WantEach
		case !s.Leaves && s.Body == 0 || !c.seesQueryRun(f, s, sites[i-s.Body:i]):
			fetches, body := s.Opens && f.whole.Fetches(), sites[i-s.Body:i]
			if s.Code.LocksRows && (fetches || s.Loops && (s.Leaves || c.rewritesRows(f, s, body))) || (fetches || s.Loops) && c.seesDraws(f, s, body) {
				paced[i] = routine.WantLocks
			}
		case isResult:
			paced[i] = routine.WantEach
		case s.OfCursor && f.Volatility != Volatile:
			paced[i] = routine.WantUnfetched
		default:
			paced[i] = routine.WantLoop
		}
	}
	return paced
}

// loopPaces returns the argument of routine.PaceLoops for the body that shards have of f.
func (c *Catalog) loopPaces(f *Function) (paces []routine.Pace) {
	if !f.mayLoopAlone() && !f.Calls || f.Volatility != Volatile || f.layout() == nil {
		return nil
	}
	sites := f.layout().Sites
	for i := range sites {
		switch s := &sites[i]; {
		case !s.Loops, s.OfCursor && !f.Calls: // that body still has its cursors
		case !s.MayBeQuery() || !c.seesFetching(f, s, sites[i-s.Body:i]):
			paces = append(paces, routine.Always)
		case s.OfCursor:
			paces = append(paces, routine.Never)
		case f.mayLoopAlone():
			paces = append(paces, routine.UnlessLone)
		default:
			paces = append(paces, routine.Always)
		}
	}
	return paces
}

// mayLoopAlone reports whether f has a loop, and PostgreSQL would let it commit outside a transaction block.
func (f *Function) mayLoopAlone() bool {
	return (f.Procedure && !f.Definer && f.Clauses == nil || f.OID == 0) && f.layout != nil && f.whole.HasLoops()
}

// PaceBlock returns the guarded body of a DO block that makes no calls, with the loops that it must have.
func (c *Catalog) PaceBlock(body string) string {
	if f := newBlock(nil, body); f.layout != nil {
		return routine.PaceLoops(body, c.loopPaces(f))
	}
	return body
}

// seesFetching is seesQueryRun for a loop, and counts row locks and any draw too.
func (c *Catalog) seesFetching(f *Function, query *routine.Site, body []routine.Site) bool {
	return c.seesQueryRun(f, query, body) || query.Code.LocksRows && (query.Leaves || c.rewritesRows(f, query, body)) || c.usage(query.Code, f, nil).Draws
}

// seesDraws reports whether a cursor or loop could tell when its query draws from a sequence.
func (c *Catalog) seesDraws(f *Function, query *routine.Site, body []routine.Site) bool {
	return c.usage(query.Code, f, nil).Draws && (query.Opens || query.Leaves || slices.ContainsFunc(body, func(s routine.Site) bool {
		u := c.usage(s.Code, f, nil)
		return u.Draws || u.Recalls
	}))
}

// onlyDraws reports whether a query draws, and runs no function for which it could be refused.
func (c *Catalog) onlyDraws(f *Function, query *routine.Site) bool {
	u := c.usage(query.Code, f, nil)
	return u.Draws && !u.Code
}

// rewritesRows reports whether a loop's body may write a table of its query. A locking query skips the rows that have been written since it began.
func (c *Catalog) rewritesRows(f *Function, query *routine.Site, body []routine.Site) bool {
	read := c.Tables(c.withoutSequences(c.usage(query.Code, f, nil).Footprint), Reads)
	return slices.ContainsFunc(body, func(s routine.Site) bool {
		u := c.usage(s.Code, f, nil)
		return u.AnyTable || read.Meets(c.Tables(u.Footprint, Writes|CallWrites))
	})
}

// seesQueryRun takes the sites that may run between the query's rows.
func (c *Catalog) seesQueryRun(f *Function, query *routine.Site, between []routine.Site) bool {
	const writes = Writes | CallWrites
	u := c.usage(query.Code, f, nil)
	acts := u.AnyTable || u.Stores || c.Tables(c.withoutSequences(u.SetOff), writes) != ""
	if acts && (query.Opens || query.Leaves) {
		return true
	}
	for _, site := range between {
		other := c.usage(site.Code, f, nil)
		if other.AnyTable && (acts || c.UsesTables(u.SetOff)) || u.AnyTable && c.UsesTables(other.Footprint) {
			return true
		}
		for oid, touch := range u.SetOff {
			if its := other.Footprint[oid]; its != 0 && (its|touch)&writes != 0 {
				return true
			}
		}
	}
	return false
}

// UsesTables reports whether a footprint has anything but sequences.
func (c *Catalog) UsesTables(f Footprint) bool { return len(c.withoutSequences(f)) > 0 }

func (c *Catalog) withoutSequences(f Footprint) Footprint {
	tables := Footprint{}
	for oid, touch := range f {
		if r := c.relationByOID[oid]; r == nil || r.Kind != Sequence {
			tables[oid] = touch
		}
	}
	return tables
}
