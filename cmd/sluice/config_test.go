package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// configure runs a command up to the point where its node would start.
func configure(t *testing.T, file string, args ...string) (*cobra.Command, error) {
	path := filepath.Join(t.TempDir(), "sluice.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	root := rootCommand()
	cmd, _, _ := root.Find(args)
	cmd.RunE = func(*cobra.Command, []string) error { return nil }
	root.SetOut(io.Discard)
	root.SetArgs(append(args, "--config", path))
	return cmd, root.Execute()
}

const sharedFile = "\ufeff# for all nodes\r\nmeta: [m1:7000, m2:7000]\r\nsecret-file: /s\r\nshards: 8\r\naddr: g:1\r\n"

func TestFlagsOverEnvironmentOverFile(t *testing.T) {
	t.Setenv("SLUICE_MAX_SESSIONS", "2")
	t.Setenv("SLUICE_NAME", "environment")
	cmd, err := configure(t, sharedFile+"name: file\nmax-sessions: 1\nbuffer-size: 2KiB\nrequire-tls: true\n", "gateway", "--name", "flag")
	if err != nil {
		t.Fatal(err)
	}
	for flag, want := range map[string]string{
		"name": "flag", "max-sessions": "2", "buffer-size": "2048", "require-tls": "true", "meta": "[m1:7000,m2:7000]",
	} {
		if got := cmd.Flag(flag).Value.String(); got != want {
			t.Errorf("%s is %s, want %s", flag, got, want)
		}
	}
}

func TestMistakesInTheFile(t *testing.T) {
	for file, want := range map[string]string{
		sharedFile + "max_sessions: 5":     `no node has a setting "max_sessions"`,
		sharedFile + "max-sessions: many":  `invalid argument "many"`,
		sharedFile + "max-sessions: -5":    "must not be negative",
		sharedFile + "buffer-size: plenty": "want a size",
		sharedFile + "name: [a, b]":        "name takes one value",
		sharedFile + "shards: 9":           `"shards" already set`,
		sharedFile + "gateway:\n  name: a": "one `flag-name: value` on each line",
		"addr: g:1":                        `"meta", "secret-file" not set`,
	} {
		if _, err := configure(t, file, "gateway"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error with %q", file, err, want)
		}
	}
}
