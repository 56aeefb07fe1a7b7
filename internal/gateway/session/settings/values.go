// Package settings keeps a session's run-time parameters.
//
// Backends are shared, so the gateway owns each session's settings and sends
// them with every request. Only a Checker admits a value: what it returns is in
// PostgreSQL's canonical form and cannot weaken durability or change how the
// gateway must read a statement. Values are immutable and may be shared.
package settings

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/session/charset"
	"github.com/sluicedb/sluice/internal/shardwire"
)

type entry struct {
	name, value string
	// oid identifies the role that the setting "role" names.
	oid uint32
}

// Values is a set of settings by lower-case name. The exported fields are derived from it.
type Values struct {
	entries []entry // in ascending order of name

	// Backend is what shards apply: everything that the gateway does not enforce itself.
	Backend shardwire.Settings
	// SearchPath is empty unless HasSearchPath. Role is empty unless SET ROLE is in force.
	SearchPath, Role string
	HasSearchPath    bool
	RoleOID          uint32

	ApplicationName string
	// Charset is nil unless text must be converted for the client.
	Charset *charset.Charset
	// Isolation, ReadOnly and Deferrable are the defaults for transactions.
	Isolation            string
	ReadOnly, Deferrable bool
	LockTimeout          time.Duration
	// A timeout of zero is none, except that a RetryTimeout of zero forbids silent retries.
	StatementTimeout, TransactionTimeout, IdleInTransactionTimeout, IdleTimeout, RetryTimeout time.Duration
	ResultBuffer, GatherMemory                                                                int
}

// Defaults has nothing set.
var Defaults = build(nil)

func build(entries []entry) *Values {
	v := &Values{entries: entries}
	var backend []byte
	for _, e := range entries {
		if _, ours := own[e.name]; !ours {
			backend = append(append(append(append(backend, e.name...), 0), e.value...), 0)
		}
	}
	v.Backend = shardwire.Settings(backend)
	v.SearchPath, v.HasSearchPath = v.Get("search_path")
	if i, found := v.find("role"); found && entries[i].value != "none" {
		v.Role, v.RoleOID = entries[i].value, entries[i].oid
	}
	text := func(name string) string { value, _ := v.Get(name); return value }
	duration := func(name string) time.Duration {
		ms, _ := milliseconds.parse(text(name))
		return time.Duration(ms) * time.Millisecond
	}
	v.ApplicationName = text("application_name")
	v.Charset = charset.Named(text("client_encoding"))
	v.Isolation = text("default_transaction_isolation")
	v.Deferrable = text("default_transaction_deferrable") == "on"
	v.ReadOnly = text("default_transaction_read_only") == "on"
	v.LockTimeout = duration("lock_timeout")
	v.StatementTimeout = duration("statement_timeout")
	v.TransactionTimeout = duration("transaction_timeout")
	v.IdleInTransactionTimeout = duration("idle_in_transaction_session_timeout")
	v.IdleTimeout = duration("idle_session_timeout")
	v.RetryTimeout = duration("sluice.retry_timeout")
	size, _ := byteSizes.parse(text("sluice.result_buffer"))
	v.ResultBuffer = int(size)
	size, _ = byteSizes.parse(text("sluice.gather_memory"))
	v.GatherMemory = int(size)
	return v
}

func (v *Values) find(name string) (int, bool) {
	return slices.BinarySearchFunc(v.entries, name, func(e entry, name string) int { return strings.Compare(e.name, name) })
}

// Get returns a setting's value, unless only a backend knows it.
func (v *Values) Get(name string) (string, bool) {
	if i, ok := v.find(name); ok {
		return v.entries[i].value, true
	}
	rule, ok := own[name]
	return rule.initial, ok
}

// SenderTimeout is for how long a consumer of the change feed may be silent. Zero is no limit.
func (v *Values) SenderTimeout() time.Duration {
	text, _ := v.Get("wal_sender_timeout")
	ms, _ := milliseconds.parse(text)
	return time.Duration(ms) * time.Millisecond
}

// All yields the settings that have been set.
func (v *Values) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, e := range v.entries {
			if !yield(e.name, e.value) {
				return
			}
		}
	}
}

// With returns v with one setting changed to a value that a Checker returned.
func (v *Values) With(name, value string) *Values { return v.with(entry{name: name, value: value}) }

// WithRole returns v with another current role.
func (v *Values) WithRole(name string, oid uint32) *Values { return v.with(entry{"role", name, oid}) }

func (v *Values) with(e entry) *Values {
	i, found := v.find(e.name)
	switch {
	case !found:
		return build(slices.Insert(slices.Clone(v.entries), i, e))
	case v.entries[i] != e:
		return build(slices.Replace(slices.Clone(v.entries), i, i+1, e))
	}
	return v
}

// As returns v with one setting as it is in other.
func (v *Values) As(name string, other *Values) *Values {
	if i, found := other.find(name); found {
		return v.with(other.entries[i])
	}
	if i, found := v.find(name); found {
		return build(slices.Delete(slices.Clone(v.entries), i, i+1))
	}
	return v
}

// State is a session's settings at one moment. Copying it saves it.
type State struct {
	// Current is in force now.
	Current *Values
	// session is in force after a commit, and initial is what RESET returns to.
	session, initial *Values
	doubts           *doubt
}

// NewState returns the state of a session that logged in with the given values.
func NewState(initial *Values) State {
	return State{Current: initial, session: initial, initial: initial}
}

// Set changes a setting, until the end of the transaction if local.
func (s *State) Set(name, value string, local bool) {
	s.define(name)
	s.changeOne(name, local, func(v *Values) *Values { return v.With(name, value) })
}

// IsLocal reports whether a setting will have another value after the commit.
func (s *State) IsLocal(name string) bool {
	now, isSet := s.Current.Get(name)
	later, staysSet := s.session.Get(name)
	return now != later || isSet != staysSet
}

// SetRole is Set for the current role.
func (s *State) SetRole(name string, oid uint32, local bool) {
	s.changeOne("role", local, func(v *Values) *Values { return v.WithRole(name, oid) })
}

// Reset returns a setting to its value at login.
func (s *State) Reset(name string, local bool) {
	s.define(name)
	s.changeOne(name, local, func(v *Values) *Values { return v.As(name, s.initial) })
}

// define makes a custom setting exist. As in PostgreSQL, it then never reads as less than the empty string.
func (s *State) define(name string) {
	if _, known := s.initial.find(name); known || !IsCustom(name) {
		return
	}
	same := s.Current == s.session
	s.initial, s.session = s.initial.With(name, ""), s.session.With(name, "")
	if same {
		s.Current = s.session
	} else {
		s.Current = s.Current.With(name, "")
	}
}

// RollBack returns to an earlier state, but for the custom settings that have been defined since.
func (s *State) RollBack(to State) {
	defined := s.initial
	if *s = to; defined != to.initial {
		for name := range defined.All() {
			s.define(name)
		}
	}
}

// ResetAll resets everything but the role, as RESET ALL does.
func (s *State) ResetAll() {
	s.change(false, func(v *Values) *Values { return s.initial.As("role", v) })
	s.forget(func(name string) bool { return name != "role" })
}

func (s *State) changeOne(name string, local bool, f func(*Values) *Values) {
	if s.change(local, f); !local {
		s.forget(func(other string) bool { return other == name })
	}
}

func (s *State) change(local bool, f func(*Values) *Values) {
	same := s.Current == s.session
	s.Current = f(s.Current)
	switch {
	case local:
	case same:
		s.session = s.Current
	default:
		s.session = f(s.session)
	}
}

// Commit ends the transaction's local settings. after gives a setting as a shard's backend showed it once that had committed.
func (s *State) Commit(after func(shard int, name string) (string, bool)) {
	s.settle(after)
	s.Current = s.session
}
