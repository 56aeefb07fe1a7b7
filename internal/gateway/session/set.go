package session

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const idStatus = "sluice.transaction_id"

// statuses are the settings whose values clients are told, as PostgreSQL spells them.
var statuses = [...]string{
	"application_name", "client_encoding", "DateStyle", "default_transaction_read_only", "in_hot_standby",
	"integer_datetimes", "IntervalStyle", "is_superuser", "server_encoding", "server_version",
	"session_authorization", "standard_conforming_strings", "TimeZone", "search_path",
}

func displayName(name string) string {
	for _, status := range statuses {
		if strings.EqualFold(name, status) {
			return status
		}
	}
	return name
}

// reportStatuses tells the client of those that have changed.
func (s *session) reportStatuses() {
	w := s.work
	if old, now := s.reported, s.settings.Current; old != now {
		for _, status := range statuses {
			name := strings.ToLower(status)
			if name == "search_path" && !s.server.since18() {
				continue
			}
			value, _ := s.known(now, name)
			if old != nil {
				if was, _ := s.known(old, name); was == value {
					continue
				}
			}
			b, start := pgwire.Begin(w.held, 'S')
			w.held = pgwire.End(pgwire.AppendString(pgwire.AppendString(b, status), value), start)
		}
		s.reported = now
	}
	if s.reportedID != s.id || s.unheard {
		s.reportedID = s.id
		b, start := pgwire.Begin(w.held, 'S')
		w.held = pgwire.End(append(s.server.ids().Append(pgwire.AppendString(b, idStatus), s.id), 0), start)
	}
}

// known returns a setting's value under v, unless only a backend has it.
func (s *session) known(v *settings.Values, name string) (string, bool) {
	switch name {
	case "transaction_isolation":
		return s.tx.isolation, true
	case "transaction_read_only":
		return onOff(s.tx.readOnly), true
	case "transaction_deferrable":
		return onOff(s.tx.deferrable), true
	case "session_authorization":
		return s.user, true
	case "is_superuser", "in_hot_standby":
		return "off", true
	case "wal_level": // consumers of the change feed check it
		return "logical", true
	case idStatus:
		return s.idText(), true
	case greetingSetting:
		return onOff(s.greeted), true
	}
	if value, ok := v.Get(name); ok || name == "application_name" {
		return value, true
	}
	value, ok := s.server.defaults[name]
	return value, ok
}

func onOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}

func (s *session) show(name string) (string, error) {
	if err := s.settings.Check(); err != nil {
		return "", err
	}
	if value, ok := s.known(s.settings.Current, name); ok && (value != "" || !strings.Contains(name, ".")) {
		return value, nil
	}
	return s.askValue(0, s.settings.Current, shardwire.Reads, "SELECT pg_catalog.current_setting($1)", []byte(name))
}

// askValue returns the one value that a query gives on a backend with the given settings.
func (s *session) askValue(shard int, v *settings.Values, effect shardwire.Effect, sql string, params ...[]byte) (string, error) {
	messages, err := s.ask(shard, v, shardwire.Statement{SQL: sql, Bind: textBind(params, nil), Effect: effect, Access: shardwire.Harmless})
	if err != nil {
		return "", err
	}
	values, err := pgwire.Rows(messages)
	if err != nil {
		return "", err
	}
	return string(values[0][0]), nil
}

// check returns the canonical form of a value. A nil value asks only whether the setting may be reset.
func (s *session) check(name string, value *string, local bool) (string, error) {
	change := settings.Change{Login: s.user, Schema: s.env.Catalog.Version, Name: name, Reset: value == nil}
	if value != nil {
		change.Value = *value
	}
	if s.tx.private != nil {
		change.Schema = 0
	}
	var err error
	if change.OfLibrary, err = s.server.checker.OfLibrary(name, change.Schema, s.librarySettings); err != nil {
		return "", err
	}
	shard := anyShard // logins check their settings, and must not depend on one
	if name == "role" && value != nil && !local {
		change.Schema = 0 // another gateway may just have revoked it, and the session would keep a role that no statement can use
	} else if name == "role" {
		shard = 0
	}
	return s.server.checker.Check(change, s.settings.Current, func(c settings.Change, v *settings.Values) (string, error) {
		var value []byte
		switch {
		case !c.Reset:
			value = append([]byte{}, c.Value...)
		case s.tx.private != nil:
			// The backend of the transaction would keep the default, which need not be the session's.
			if current, ok := s.settings.Current.Get(c.Name); ok {
				value = []byte(current)
			}
		}
		sql := "SELECT pg_catalog.set_config($1, $2, true)"
		if c.OfLibrary {
			sql += " WHERE sluice.library_settings() IS NOT NULL"
		}
		return s.askValue(shard, v, shardwire.Writes, sql, []byte(c.Name), value)
	})
}

func (s *session) librarySettings() ([]string, error) {
	if !slices.ContainsFunc(s.env.Catalog.UserFunctions(), func(f *catalog.Function) bool { return f.Extension != "" }) {
		return nil, nil
	}
	names, err := s.askValue(anyShard, settings.Defaults, shardwire.Reads, "SELECT sluice.library_settings()")
	return strings.Fields(names), err
}

// change sets a setting, or resets it if value is nil, and returns its new value.
func (s *session) change(name string, value *string, local bool) error {
	switch name {
	case "transaction_isolation", "transaction_read_only", "transaction_deferrable":
		return s.changeMode(name, value)
	case "session_authorization":
		bodies, _ := s.settings.Current.Get("check_function_bodies")
		switch name = "role"; {
		case value == nil: // a reset brings back the role that the session began with
		case *value == s.user:
			value = new("none")
		case s.mayBecome(bodies):
			return s.become(*value)
		case !ddl.Restoring(s.user, bodies): // a dump names a right's grantor so, for which SET ROLE will do
			return sqlerr.New("42501", "permission denied to set session authorization")
		}
	}
	canonical, err := s.check(name, value, local)
	switch {
	case err != nil:
		return err
	case value == nil:
		s.settings.Reset(name, local)
	case name == "role":
		err = s.setRole(canonical, local)
	default:
		s.settings.Set(name, canonical, local)
	}
	s.adopt()
	return err
}

func (s *session) changeMode(name string, value *string) error {
	if value == nil {
		initial, _ := s.settings.Current.Get("default_" + name)
		value = &initial
	}
	if name == "transaction_isolation" {
		return s.setModes(plan.Modes{Isolation: *value})
	}
	canonical, err := settings.Boolean(name, *value)
	switch on := canonical == "on"; {
	case err != nil:
		return err
	case name == "transaction_read_only":
		return s.setModes(plan.Modes{ReadOnly: &on})
	default:
		return s.setModes(plan.Modes{Deferrable: &on})
	}
}

// set runs SET or RESET.
func (s *session) set(set *plan.Set) error {
	if set.Local && !s.inBlock() {
		if err := s.warn("25P01", "SET LOCAL can only be used in transaction blocks"); err != nil {
			return err
		}
	}
	switch {
	case set.Default:
		return s.change(set.Name, nil, set.Local)
	case set.Current:
		value, err := s.show(set.Name)
		if err != nil {
			return err
		}
		return s.change(set.Name, &value, set.Local)
	case set.Interval != "":
		offset, err := s.askValue(anyShard, s.settings.Current, shardwire.Reads, set.Interval)
		if err != nil {
			return withoutPosition(err)
		}
		return s.change(set.Name, new("INTERVAL '"+offset+"'"), set.Local)
	}
	return s.change(set.Name, &set.Value, set.Local)
}

func (s *session) setTransaction(set *plan.SetTransaction) (err error) {
	if set.Snapshot != nil {
		return s.importSnapshot(*set.Snapshot)
	}
	if !set.Session {
		if !s.inBlock() {
			err = s.warn("25P01", "SET TRANSACTION can only be used in transaction blocks")
		}
		if err != nil {
			return err
		}
		return s.setModes(set.Modes)
	}
	if set.Isolation != "" {
		err = s.change("default_transaction_isolation", &set.Isolation, false)
	}
	if set.ReadOnly != nil && err == nil {
		err = s.change("default_transaction_read_only", new(onOff(*set.ReadOnly)), false)
	}
	if set.Deferrable != nil && err == nil {
		err = s.change("default_transaction_deferrable", new(onOff(*set.Deferrable)), false)
	}
	return err
}
