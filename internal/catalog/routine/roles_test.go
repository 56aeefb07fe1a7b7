package routine

import "testing"

func TestOnlyCreatesRoles(t *testing.T) {
	for body, want := range map[string]bool{
		"CREATE ROLE r; EXCEPTION WHEN duplicate_object THEN RAISE NOTICE 'it is there';":       true,
		"IF NOT EXISTS (SELECT 1 FROM pg_user WHERE usename = 'r') THEN CREATE USER r; END IF;": true,
		"IF NOT EXISTS (SELECT FROM pg_authid) THEN CREATE USER r; END IF;":                     false,
		"CREATE ROLE r ROLE sluice;":       false,
		"CREATE ROLE r; DROP ROLE other;":  false,
		"CREATE ROLE r; PERFORM random();": false,
		"NULL;":                            false,
	} {
		if code := Read("BEGIN " + body + " END"); code.OnlyCreatesRoles() != want {
			t.Errorf("%s: got %t for %+v", body, !want, code)
		}
	}
}
