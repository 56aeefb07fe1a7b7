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
// which current_setting leaves out. Where the mark is gone afterwards, code has set it.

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

// enqueueWatched has enqueue queue a statement. If that may change settings, it runs it and takes them over.
func (s *session) enqueueWatched(st *statement, enqueue func() error) error {
	if !maySet(st.plan) {
		return enqueue()
	}
	if marks, nests := s.precautions(st); marks != nil || nests { // they are for this statement alone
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

// precautions returns the settings to mark for a statement, and whether it needs a savepoint of its own.
func (s *session) precautions(st *statement) (marks []string, nests bool) {
	sets, _ := setsOf(st.plan)
	_, isDDL := st.plan.Statement.(*plan.DDL)
	for _, set := range sets {
		nests = nests || set.Name == readOnlyMode && !isDDL
		_, isSet := s.settings.Current.Get(set.Name)
		// DDL passes the search path on as a backend has it.
		takesMark := settings.IsCustom(set.Name) || set.Name == "search_path" && !isDDL
		if !set.Local && isSet && takesMark && s.settings.IsLocal(set.Name) && !s.env.Catalog.MayShow(st.sql, set.Name) {
			marks = append(marks, set.Name)
		}
	}
	return marks, nests
}

// watch has run run a statement, and takes over the settings that its code has changed.
func (s *session) watch(st *statement, run func() error) error {
	outer := s.marked
	defer func() { s.marked = outer }()
	marks, nests := s.precautions(st)
	s.marked = slices.Concat(outer, marks)
	// A backend must be able to write the outcome row, and only the end of a subtransaction makes it writable again.
	if nests {
		s.join(s.level())
		if err := s.txn.Savepoint(readOnlyPoint); err != nil {
			return err
		}
	}
	if err := run(); err != nil || !maySet(st.plan) { // it may have been planned again
		return err
	}
	shards := s.ranOn(st.plan)
	changed, err := s.takeOver(st, shards)
	if err == nil && nests {
		err = s.txn.Release(readOnlyPoint)
	}
	if err == nil && (changed || nests) {
		// The nodes must learn the backends' new values, or they would miss a change back to the old ones.
		s.marked = outer
		_, err = s.askEach(shards, "SELECT")
	}
	return err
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
func (s *session) ranOn(p *plan.Plan) (shards []int) {
	if _, several := setsOf(p); !several {
		return []int{s.env.Last}
	}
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
		if shard < 0 && !marked && (!known || s.makesLasting(st.sql, set)) {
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

// makesLasting tells by the code, for a setting that could not be marked, whether a statement has set it to its local value.
func (s *session) makesLasting(sql string, set catalog.Setting) bool {
	return !set.Local && s.settings.IsLocal(set.Name) && s.env.Catalog.SurelySets(sql, set)
}
