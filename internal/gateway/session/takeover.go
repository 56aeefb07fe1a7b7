package session

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// Code changes settings on the backends that run it. The session reads them there afterwards, and makes the changes its own.
//
// The value alone does not tell whether code has given the session what it had for this transaction only, and PostgreSQL
// shows that to nobody before the commit. So for that statement backends get the value with catalog.SettingMark,
// which current_setting leaves out. Where the mark is gone afterwards, code has set it. A value that cannot take
// the mark is laid over the session's on the backends, and they say after their commit which of the two they have.

const (
	readOnlyMode = "transaction_read_only"
	// readOnlyPoint is a savepoint that no client can name.
	readOnlyPoint = "\x00"
)

// setsOf returns the settings that a statement's code may change, and whether it may run on several shards.
func setsOf(p *plan.Plan) (sets []catalog.Setting, several bool) {
	switch st := p.Statement.(type) {
	case *plan.Query:
		return st.Sets, st.SetsOnCopies
	case *plan.CopyIn:
		return st.Sets, true
	case *plan.DDL:
		return st.Sets, true
	case *plan.Explain:
		if st.Analyze {
			return setsOf(st.Plan)
		}
	}
	return nil, false
}

func maySet(p *plan.Plan) bool {
	sets, _ := setsOf(p)
	return sets != nil
}

// precautions are what a statement needs before it runs.
type precautions struct {
	// marks and doubts are the local settings that its code may make last, with a mark and without.
	marks, doubts []string
	// nests says that it needs a savepoint of its own, and readOnly that this must be read-only.
	nests, readOnly bool
}

func (s *session) needsWatching(p *plan.Plan) bool { return maySet(p) || s.needsReadOnlyPoint(p) }

// enqueueWatched has enqueue queue a statement, and runs it at once if it needs watching.
func (s *session) enqueueWatched(st *statement, enqueue func() error) error {
	if !s.needsWatching(st.plan) {
		return enqueue()
	}
	if p := s.precautions(st); p.marks != nil || p.doubts != nil || p.nests { // they are for this statement alone
		if err := s.runQueue(); err != nil {
			return err
		}
	}
	return s.watch(st, func() error {
		if err := enqueue(); err != nil {
			return err
		}
		return s.runQueue()
	})
}

func (s *session) precautions(st *statement) (p precautions) {
	sets, _ := setsOf(st.plan)
	_, isDDL := st.plan.Statement.(*plan.DDL)
	p.readOnly = s.needsReadOnlyPoint(st.plan)
	p.nests = p.readOnly
	for _, set := range sets {
		p.nests = p.nests || set.Name == readOnlyMode && !isDDL
		_, isSet := s.settings.Current.Get(set.Name)
		// DDL passes the search path on as a backend has it.
		takesMark := settings.IsCustom(set.Name) || set.Name == "search_path" && !isDDL
		switch {
		case set.Local || settings.IsOwn(set.Name) || !s.settings.IsLocal(set.Name) && !s.settings.InDoubt(set.Name):
		case isSet && takesMark && !s.env.Catalog.MayShow(st.sql, set.Name):
			p.marks = append(p.marks, set.Name)
		default:
			p.doubts = append(p.doubts, set.Name)
		}
	}
	return p
}

// watch has run run a statement, and takes over the settings that its code has changed.
func (s *session) watch(st *statement, run func() error) error {
	outer, inPoint := s.marked, s.inReadOnlyPoint
	defer func() { s.marked, s.inReadOnlyPoint = outer, inPoint }()
	p := s.precautions(st)
	for _, name := range p.doubts {
		if err := s.underlay(name); err != nil {
			return err
		}
	}
	s.marked = slices.Concat(outer, p.marks)
	// A backend must be able to write the outcome row, and only the end of a subtransaction makes it writable again.
	if p.nests {
		s.join(s.level())
		set := s.txn.Savepoint
		if p.readOnly {
			set, s.inReadOnlyPoint = s.txn.ReadOnlySavepoint, true
		}
		if err := set(readOnlyPoint); err != nil {
			return err
		}
	}
	if err := run(); err != nil || !p.nests && !maySet(st.plan) { // it may have been planned again
		return err
	}
	shards := s.ranOn(st.plan)
	changed, err := s.takeOver(st, shards)
	if err == nil && p.nests {
		err = s.txn.Release(readOnlyPoint)
	}
	// The nodes must learn the backends' new values, or they would miss a change back to the old ones.
	// The end of the savepoint, too, reaches a branch only with a statement.
	switch s.marked = outer; {
	case err == nil && p.readOnly:
		_, err = s.askEach(s.reached(), "SELECT")
	case err == nil && (changed || p.nests):
		_, err = s.askEach(shards, "SELECT")
	}
	for _, name := range p.doubts {
		if err == nil && s.settings.InDoubt(name) {
			err = s.doubt(name, shards)
		}
	}
	return err
}

// watchPortal is watch for more rows of a portal, for which a shard's cursor may run code.
func (s *session) watchPortal(p *portal, run func() error) error {
	if p.busy() {
		run = s.following(p.statement.plan, run)
	}
	if !p.busy() || !s.needsWatching(p.statement.plan) {
		return run()
	}
	return s.watch(p.statement, func() error {
		s.join(s.level())
		err := run()
		s.env.Last = p.shard
		return err
	})
}

// underlay gives every shard's backend the session's value of a setting, under the local one. Which will run code is not known yet.
func (s *session) underlay(name string) error {
	if err := s.settings.Check(); err != nil || s.settings.InDoubt(name) {
		return err
	}
	set := func(v *settings.Values, local string) string {
		value := "NULL"
		if text, ok := v.Get(name); ok {
			value = sqltext.Literal(text)
		}
		return "pg_catalog.set_config(" + sqltext.Literal(name) + ", " + value + ", " + local + ")"
	}
	all := make([]int, s.env.Catalog.Shards)
	for shard := range all {
		all[shard] = shard
	}
	rows, err := s.askEach(all, "SELECT "+set(s.settings.Lasting(), "false")+", "+set(s.settings.Current, "true"))
	if err == nil {
		s.settings.Watch(name, string(rows[0][0]))
		s.txn.AskBack(name)
	}
	return err
}

// doubt leaves it to the commit whether code has made a setting's value last. An xid has a branch commit even if it only read.
func (s *session) doubt(name string, shards []int) error {
	rows, err := s.askEach(shards, "SELECT sluice.backend_setting("+sqltext.Literal(name)+", true), pg_catalog.pg_current_xact_id()")
	if err != nil {
		return err
	}
	return s.settings.Doubt(name, string(rows[0][0]), shards)
}

// backendSettings returns what backends are to have of v.
func (s *session) backendSettings(v *settings.Values) shardwire.Settings {
	for _, name := range s.marked {
		value, _ := v.Get(name)
		v = v.With(name, strings.TrimSuffix(value, catalog.SettingMark)+catalog.SettingMark)
	}
	return v.Backend
}

// ranOn returns the shards on which the latest statement may have run code.
func (s *session) ranOn(p *plan.Plan) []int {
	if _, several := setsOf(p); !several {
		return []int{s.env.Last}
	}
	return s.reached()
}

func (s *session) reached() (shards []int) {
	for shard := range s.env.Catalog.Shards {
		if s.txn.Reached(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// askEach returns the row that each shard gives for a query.
func (s *session) askEach(shards []int, sql string) (all [][][]byte, err error) {
	s.join(s.level())
	for _, shard := range shards {
		messages, err := s.env.Ask(shard, shardwire.Statement{SQL: sql, Effect: shardwire.RunsCode})
		if err != nil {
			return nil, err
		}
		rows, err := pgwire.Rows(messages)
		if err != nil {
			return nil, err
		}
		all = append(all, rows...)
	}
	return all, nil
}

// takeOver gives the session each setting that a statement has changed on any of these shards.
func (s *session) takeOver(st *statement, shards []int) (changed bool, err error) {
	sets, _ := setsOf(st.plan)
	if sets == nil {
		return false, nil
	}
	var reads, resets []string
	for _, set := range sets {
		read := s.readOf(set.Name)
		if reads = append(reads, read); settings.IsOwn(set.Name) { // or the backend would go on obeying it, whatever the session sets next
			resets = append(resets, "CASE WHEN "+read+" IS NOT NULL THEN pg_catalog.set_config("+sqltext.Literal(set.Name)+", NULL, false) END")
		}
	}
	rows, err := s.askEach(shards, "SELECT "+strings.Join(append(reads, resets...), ", "))
	for i := 0; err == nil && i < len(sets); i++ {
		set := sets[i]
		old, known := s.known(s.settings.Current, set.Name)
		marked := slices.Contains(s.marked, set.Name)
		if marked {
			old += catalog.SettingMark
		}
		shard := slices.IndexFunc(rows, func(row [][]byte) bool { return row[i] != nil && string(row[i]) != old })
		if shard < 0 && !marked && (!known || settings.IsOwn(set.Name)) {
			shard = slices.IndexFunc(rows, func(row [][]byte) bool { return row[i] != nil })
		}
		if shard >= 0 {
			changed, err = true, s.change(set.Name, new(string(rows[shard][i])), set.Local)
		}
	}
	return changed, err
}

// readOf returns the expression for a backend's value of a setting, which is NULL where that is known not to come from code.
func (s *session) readOf(name string) string {
	read := "sluice.backend_setting(" + sqltext.Literal(name) + ", true)"
	_, known := s.known(s.settings.Current, name)
	switch {
	case name == readOnlyMode:
		return "NULLIF(" + read + ", 'off')"
	case name == "transaction_isolation", name == "transaction_deferrable": // code runs too late to change them
		return "NULL"
	case name == "role" && !known:
		return "NULLIF(" + read + ", 'none')"
	case settings.IsOwn(name) && strings.Contains(name, "."):
		return "NULLIF(" + read + ", '')"
	case settings.IsOwn(name), !known && !strings.Contains(name, "."):
		return "(SELECT " + read + " FROM pg_catalog.pg_settings WHERE name = " + sqltext.Literal(name) + " AND source = 'session')"
	}
	return read
}
