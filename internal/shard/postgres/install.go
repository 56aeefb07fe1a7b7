package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
)

// The major versions of PostgreSQL that Sluice runs on.
const (
	OldestVersion = 15
	NewestVersion = 18
)

// Install is one installation of PostgreSQL's server programs.
type Install struct {
	Bin string
	// Version is the major one.
	Version, Minor int
}

// Find returns the installation in bin, else in $SLUICE_PG_BIN, else the one on
// the PATH, else the newest where Debian and Red Hat put them.
func Find(bin string) (Install, error) {
	if bin = cmp.Or(bin, os.Getenv("SLUICE_PG_BIN")); bin != "" {
		return examine(bin)
	}
	var places []string
	if path, err := exec.LookPath("postgres"); err == nil {
		if path, err = filepath.EvalSymlinks(path); err == nil {
			places = append(places, filepath.Dir(path))
		}
	}
	for v := NewestVersion; v >= OldestVersion; v-- {
		places = append(places, fmt.Sprintf("/usr/lib/postgresql/%d/bin", v), fmt.Sprintf("/usr/pgsql-%d/bin", v))
	}
	for _, place := range places {
		if install, err := examine(place); err == nil {
			return install, nil
		}
	}
	return Install{}, errors.New("no PostgreSQL 15 to 18 server found: install one (apt-get install postgresql), or set SLUICE_PG_BIN to the directory of its programs")
}

var versionLine = regexp.MustCompile(`\(PostgreSQL\) (\d+)\.?(\d*)`)

func examine(bin string) (Install, error) {
	bin, err := filepath.Abs(bin)
	if err != nil {
		return Install{}, err
	}
	for _, program := range []string{"postgres", "initdb", "pg_basebackup", "pg_rewind", "pg_controldata", "pg_waldump"} {
		if _, err := os.Stat(filepath.Join(bin, program)); err != nil {
			return Install{}, fmt.Errorf("%s does not hold PostgreSQL's program %s", bin, program)
		}
	}
	out, err := exec.Command(filepath.Join(bin, "postgres"), "--version").Output()
	if err != nil {
		return Install{}, fmt.Errorf("running %s/postgres: %w", bin, err)
	}
	version, minor := 0, 0
	if match := versionLine.FindSubmatch(out); match != nil {
		version, _ = strconv.Atoi(string(match[1]))
		minor, _ = strconv.Atoi(string(match[2]))
	}
	if version < OldestVersion || version > NewestVersion {
		return Install{}, fmt.Errorf("%s holds PostgreSQL %d, and Sluice needs %d to %d", bin, version, OldestVersion, NewestVersion)
	}
	return Install{Bin: bin, Version: version, Minor: minor}, nil
}
