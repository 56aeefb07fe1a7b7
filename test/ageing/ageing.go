// Package ageing makes a stopped member look as if it had run billions of transactions. Only PostgreSQL's own
// programs touch its rows: VACUUM FREEZE, as autovacuum would have run it, and pg_resetwal, which moves the counters.
package ageing

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// Counters are the next ids that a server will give out. Zero leaves one as it is.
type Counters struct {
	// Transaction includes the epoch.
	Transaction uint64
	Object      uint32
	// Multixact counts for the offset of its members too.
	Multixact uint32
}

// Data is the data directory of a server that was a primary, and has no prepared transaction.
type Data struct {
	T testing.TB
	// Bin has PostgreSQL's programs.
	Bin, Dir string
}

// longestStep is how far a counter can move with no freezing between.
const longestStep = 1_500_000_000

// Advance moves the counters forward.
func (d Data) Advance(to Counters) {
	d.check(os.RemoveAll(filepath.Join(d.Dir, "standby.signal")))
	d.freeze()
	if to.Object != 0 {
		d.run("", "pg_resetwal", "-o", fmt.Sprint(to.Object), inherited)
		d.freeze() // pg_resetwal leaves a control file from which no standby starts
	}
	for moved := true; moved; {
		xids, multixacts := d.stepTransactions(to.Transaction), d.stepMultixacts(uint64(to.Multixact))
		if moved = xids || multixacts; moved {
			d.freeze()
		}
	}
	// The node's notes on the files rest on the WAL that pg_resetwal has dropped. It makes them again.
	for _, name := range []string{"sluice_bounds", "sluice_extents", "sluice_pages", "sluice_writes", "sluice_flushed"} {
		d.check(os.RemoveAll(filepath.Join(d.Dir, name)))
	}
}

func (d Data) stepTransactions(to uint64) (moved bool) {
	const perFile = 1 << 20
	now := d.control(`NextXID: +(\d+):`)<<32 | d.control(`NextXID: +\d+:(\d+)`)
	if now >= to {
		return false
	}
	next := min(to, now+longestStep)
	d.run("", "pg_resetwal", "-e", fmt.Sprint(next>>32), "-x", fmt.Sprint(uint32(next)), inherited)
	d.extend("pg_xact", uint32(next)/perFile)
	return true
}

func (d Data) stepMultixacts(to uint64) (moved bool) {
	const offsetsPerFile, membersPerFile = 32 * 2048, 32 * 1636
	now := d.control(`NextMultiXactId: +(\d+)`)
	if now >= to {
		return false
	}
	next := uint32(min(to, now+longestStep))
	d.run("", "pg_resetwal", "-m", fmt.Sprintf("%d,%[1]d", next), "-O", fmt.Sprint(next), inherited)
	d.extend("pg_multixact/offsets", next/offsetsPerFile)
	d.extend("pg_multixact/members", next/membersPerFile)
	return true
}

func (d Data) control(pattern string) uint64 {
	value, err := strconv.ParseUint(regexp.MustCompile(pattern).FindStringSubmatch(d.run("", "pg_controldata"))[1], 10, 64)
	d.check(err)
	return value
}

func (d Data) freeze() {
	databases := d.SQL("postgres", "SELECT datname FROM pg_database")
	for _, name := range regexp.MustCompile(`datname = "(\w+)"`).FindAllStringSubmatch(databases, -1) {
		d.SQL(name[1], "VACUUM FREEZE")
	}
}

// SQL runs one line as the superuser, and returns what a single-user server prints.
func (d Data) SQL(database, line string) string {
	return d.run(line+"\n", "postgres", "--single", "-c", "config_file=/dev/null", "-c", "max_prepared_transactions=8",
		"-c", "fsync=off", "-c", "exit_on_error=on", "-c", "shared_buffers=16MB", database)
}

// extend makes the file of a log that a moved counter points into.
func (d Data) extend(dir string, number uint32) {
	name := filepath.Join(d.Dir, dir, fmt.Sprintf("%04X", number))
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	d.check(err)
	defer file.Close()
	d.check(file.Truncate(256 << 10))
	owner := d.owner()
	d.check(file.Chown(int(owner.Uid), int(owner.Gid)))
}

func (d Data) owner() *syscall.Credential {
	var stat syscall.Stat_t
	d.check(syscall.Stat(d.Dir, &stat))
	return &syscall.Credential{Uid: stat.Uid, Gid: stat.Gid, NoSetGroups: true}
}

// inherited names the directory for a program. It comes as an open file, since its owner may have no way to it.
const inherited = "/proc/self/fd/3"

func (d Data) run(input, program string, args ...string) string {
	dir, err := os.Open(d.Dir)
	d.check(err)
	defer dir.Close()
	cmd := exec.CommandContext(d.T.Context(), filepath.Join(d.Bin, program), args...)
	cmd.Dir, cmd.Stdin, cmd.ExtraFiles = "/", strings.NewReader(input), []*os.File{dir}
	cmd.Env = append(os.Environ(), "PGDATA="+inherited, "LC_ALL=C")
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: d.owner()}
	out, err := cmd.CombinedOutput()
	if err != nil {
		d.T.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
	return string(out)
}

func (d Data) check(err error) {
	d.T.Helper()
	if err != nil {
		d.T.Fatal(err)
	}
}
