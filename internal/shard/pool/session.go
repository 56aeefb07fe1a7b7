package pool

import (
	"maps"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// session tracks the settings that a backend has.
type session struct {
	settings shardwire.Settings
	// parsing is the part of settings that can change what a statement means.
	parsing string
	// changed says that settings changed inside the transaction, where a rollback undoes them.
	changed bool
	// customs are the custom settings that the backend has ever had. It cannot forget
	// them, and reads them as empty where a session that never set them must read NULL.
	customs []string
	// tainted says that users' code ran, and may have left anything behind.
	tainted bool
}

// Adopt gives an idle backend a session's settings, and readies it for statements planned for schema.
func (b *Backend) Adopt(settings shardwire.Settings, schema uint64) error {
	s := &b.statements
	if s.full() || s.suspect || schema > s.schema {
		if len(s.users) > 0 || s.full() {
			// PostgreSQL would replan by itself, but refuses if the result's types have changed.
			s.reset()
			b.QueueOnce("DEALLOCATE ALL")
		}
		s.schema, s.suspect = schema, false
	}
	b.queueSettings(settings)
	if len(b.out) == 0 {
		return nil
	}
	_, err := b.Run()
	if err != nil {
		b.Close()
	}
	return err
}

// QueueSettings queues a change of settings inside a transaction, and returns
// the number of statements queued. Rewound says that a savepoint was just restored.
func (b *Backend) QueueSettings(settings shardwire.Settings, rewound bool) int {
	queued := 0
	if rewound && b.session.changed {
		queued = b.queueReset()
	}
	queued += b.queueSettings(settings)
	b.session.changed = b.session.changed || queued > 0
	return queued
}

// Taint records that users' code may run in this transaction.
func (b *Backend) Taint() { b.session.tainted = true }

func (b *Backend) queueReset() int {
	b.QueueOwn("RESET ROLE")
	b.QueueOwn("RESET ALL")
	b.session.settings, b.session.parsing = "", ""
	return 2
}

func (b *Backend) queueSettings(settings shardwire.Settings) int {
	if settings == b.session.settings {
		return 0
	}
	settings = shardwire.Settings(strings.Clone(string(settings)))
	have, want := settingsMap(b.session.settings), settingsMap(settings)
	all := maps.Clone(have)
	maps.Copy(all, want)
	names := slices.Sorted(maps.Keys(all))
	// The encoding would change how later values are read, and the role what may be set.
	for _, last := range []string{"role", "client_encoding"} {
		if i := slices.Index(names, last); i >= 0 {
			names = append(slices.Delete(names, i, i+1), last)
		}
	}
	queued := 0
	var parsing strings.Builder
	for _, name := range names {
		if want[name] != nil && name != "application_name" && !strings.Contains(name, ".") {
			parsing.WriteString(name + "\x00" + string(want[name]) + "\x00")
		}
		if strings.Contains(name, ".") && !slices.Contains(b.session.customs, name) {
			b.session.customs = append(b.session.customs, strings.Clone(name))
		}
		if (have[name] == nil) != (want[name] == nil) || string(have[name]) != string(want[name]) {
			value := want[name]
			if len(value) == 0 && strings.Contains(name, ".") {
				value = nil // a reset leaves a custom setting empty, and gives an extension's its default
			}
			b.QueueOwn("SELECT pg_catalog.set_config($1, $2, false)", []byte(name), value)
			queued++
		}
	}
	b.session.settings, b.session.parsing = settings, parsing.String()
	return queued
}

// suits reports whether a backend can serve a session with these settings.
func (s *session) suits(settings shardwire.Settings) bool {
	missing := len(s.customs)
	for rest := string(settings); rest != "" && missing > 0; {
		var name string
		name, rest, _ = strings.Cut(rest, "\x00")
		if _, rest, _ = strings.Cut(rest, "\x00"); slices.Contains(s.customs, name) {
			missing--
		}
	}
	return missing == 0
}

// settingsMap has a non-nil value for each name, since nil resets a setting.
func settingsMap(settings shardwire.Settings) map[string][]byte {
	m := map[string][]byte{}
	for parts := strings.Split(string(settings), "\x00"); len(parts) >= 2; parts = parts[2:] {
		m[parts[0]] = append([]byte{}, parts[1]...)
	}
	return m
}

// clean ends the backend's transaction and removes what it left behind.
func (b *Backend) clean() {
	if b.broken {
		return
	}
	if b.InTransaction() {
		b.QueueOwn("ROLLBACK")
	}
	if b.session.changed || b.session.tainted {
		b.queueReset()
	}
	if b.session.tainted {
		for _, sql := range []string{
			"CLOSE ALL", "UNLISTEN *", "DISCARD TEMP", "DISCARD SEQUENCES", "SELECT pg_catalog.pg_advisory_unlock_all()",
		} {
			b.QueueOwn(sql)
		}
	}
	b.session.changed, b.session.tainted = false, false
	if len(b.out) > 0 {
		if _, err := b.Run(); err != nil {
			b.Close()
		}
	}
}
