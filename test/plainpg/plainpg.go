// Package plainpg starts one ordinary PostgreSQL, which tests compare Sluice with.
// It has a shard's version, encoding and locale, listens only on a socket of its own, and is not durable.
package plainpg

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/shard/postgres"
)

// Start starts a server until the test ends, and returns its superuser's connection string. -short skips the test.
func Start(t testing.TB) (dsn string) {
	t.Helper()
	server := new(Server)
	t.Cleanup(server.Stop)
	return server.DSN(t)
}

// Server is a server that tests share. The zero value starts when it is first needed.
type Server struct {
	starting sync.Mutex
	dir      string
	process  *exec.Cmd
}

// DSN returns the superuser's connection string once the server takes connections. -short skips the test.
func (s *Server) DSN(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("needs PostgreSQL")
	}
	s.starting.Lock()
	defer s.starting.Unlock()
	if s.process == nil {
		var err error
		if s.dir, err = os.MkdirTemp("", "sluice-plain-"); err == nil {
			s.process, err = start(s.dir)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	dsn := "user=postgres dbname=postgres host=" + s.dir
	// The planner's own tests use this package, so it cannot import testcluster, which imports the planner.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		conn, err := pgconn.Connect(t.Context(), dsn)
		if err == nil && conn.Close(t.Context()) == nil {
			return dsn
		}
		if time.Now().After(deadline) {
			t.Fatalf("the plain PostgreSQL takes no connections: %v", err)
		}
	}
}

// Stop ends the server, if it was started, and deletes its data.
func (s *Server) Stop() {
	if s.process != nil && s.process.Process != nil {
		_, _ = s.process.Process.Signal(syscall.SIGQUIT), s.process.Wait()
	}
	_ = os.RemoveAll(s.dir)
}

func start(dir string) (*exec.Cmd, error) {
	install, err := postgres.Find("")
	if err != nil {
		return nil, err
	}
	attributes := &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
	if os.Geteuid() == 0 {
		if attributes.Credential, err = handOver(dir); err != nil {
			return nil, err
		}
	}
	command := func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(install.Bin, program), append(args, "-D", filepath.Join(dir, "data"))...)
		cmd.Dir, cmd.SysProcAttr = dir, attributes
		return cmd
	}
	initdb := command("initdb", "--username=postgres", "--auth=trust", "--no-sync", "--encoding=UTF8", "--locale=C", "--lc-ctype=C.UTF-8")
	if out, err := initdb.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("initdb: %w: %s", err, out)
	}
	server := command("postgres", "-k", dir, "--listen_addresses=", "--fsync=off", "--timezone=UTC", "--jit=off",
		"--wal_level=logical", "--wal_retrieve_retry_interval=100ms")
	return server, server.Start()
}

// handOver gives dir to an account that PostgreSQL will run as, since it refuses root.
func handOver(dir string) (*syscall.Credential, error) {
	account, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	uid, err1 := strconv.Atoi(account.Uid)
	gid, err2 := strconv.Atoi(account.Gid)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, errors.Join(err1, err2, os.Chown(dir, uid, gid))
}
