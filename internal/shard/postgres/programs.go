package postgres

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/shard/snapshot"
)

// ErrUnusable is wrapped by the errors of a member whose programs failed their proof, or whose page guard is refused.
var ErrUnusable = errors.New("this member cannot serve")

// stamp changes when the server's program is replaced. It is zero while there is none.
type stamp struct {
	inode    uint64
	modified syscall.Timespec
}

func (i Install) stamp() stamp {
	file := i.stat()
	return stamp{file.Ino, file.Mtim}
}

// age goes by the inode's last change, since a package brings its files' times of modification with it.
func (i Install) age() time.Duration {
	changed := i.stat().Ctim
	return time.Since(time.Unix(changed.Unix())).Abs()
}

func (i Install) stat() (file syscall.Stat_t) {
	_ = syscall.Stat(filepath.Join(i.Bin, "postgres"), &file) // the proof reports a missing program
	return file
}

func (i Install) digest() (string, error) {
	file, err := os.Open(filepath.Join(i.Bin, "postgres"))
	if err != nil {
		return "", err
	}
	defer file.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, file)
	return fmt.Sprintf("%x", sum.Sum(nil)), err
}

// proven is a server program that has passed the proof. It is saved, so that a restart needs neither time nor room for another.
type proven struct {
	stamp     stamp
	Digest    string          `json:"sha256"`
	Snapshots snapshot.Format `json:"snapshot_format"`
}

// Snapshots returns the format of the running PostgreSQL's snapshot files.
func (s *Server) Snapshots() snapshot.Format { return s.latest.Load().programs.Snapshots }

// Reasons for a restart.
var (
	errUpgraded = errors.New("PostgreSQL's programs have been replaced")
	errNoSocket = errors.New("PostgreSQL's socket has been removed")
)

const (
	// unpackTime is allowed for the rest of a package, after its server program.
	unpackTime = 2 * time.Second
	// refusalTime is the time between two proofs of programs that fail.
	refusalTime = 30 * time.Second
)

type refusal struct {
	stamp stamp
	until time.Time
	err   error
}

// NeedsRestart returns why the running PostgreSQL should be restarted, or nil.
// If the programs that it would then run fail their proof, the error is an ErrUnusable.
func (s *Server) NeedsRestart(ctx context.Context) error {
	p := s.running.Load()
	if p == nil {
		return nil
	}
	installed := s.Install.stamp()
	if installed == p.programs.stamp {
		state, _ := p.log.current()
		if (state.readable || state.writable) && !s.exists(runDir+"/.s.PGSQL."+s.port) && p.alive() {
			return errNoSocket
		}
		return nil
	}
	if installed == s.refused.stamp && time.Now().Before(s.refused.until) {
		return s.refused.err
	}
	if s.Install.age() < unpackTime {
		return nil
	}
	if _, err := s.prove(ctx); err != nil {
		s.refused = refusal{installed, time.Now().Add(refusalTime), err}
		return err
	}
	return errUpgraded
}

// Outdated reports whether PostgreSQL runs from programs that have been replaced.
func (s *Server) Outdated() bool {
	p := s.running.Load()
	return p != nil && p.programs.stamp != s.Install.stamp()
}

// Retire has the next Fence restart the running PostgreSQL.
func (s *Server) Retire() {
	if p := s.running.Load(); p != nil {
		p.retired.Store(true)
	}
}

// Prove spares the next Fence the proof of the programs. If that fails, the Fence will say why.
func (s *Server) Prove(ctx context.Context) { _, _ = s.prove(ctx) }

// prove returns once the programs that are installed now are known to do what a primary needs.
func (s *Server) prove(ctx context.Context) (proven, error) {
	s.proving.Lock()
	defer s.proving.Unlock()
	for {
		installed := s.Install.stamp()
		if installed == s.proven.stamp && s.proven.Digest != "" {
			return s.proven, nil
		}
		programs, err := s.recallOrProve(ctx)
		switch {
		case ctx.Err() != nil:
			return proven{}, context.Cause(ctx)
		case s.Install.stamp() != installed:
			continue
		case err != nil:
			return proven{}, fmt.Errorf("%w with the PostgreSQL in %s: %w", ErrUnusable, s.Install.Bin, err)
		}
		programs.stamp = installed
		s.proven = programs
		if err := s.saveProof(); err != nil {
			slog.Warn("cannot write "+proofFile, "error", err)
		}
	}
}

func (s *Server) recallOrProve(ctx context.Context) (proven, error) {
	digest, err := s.Install.digest()
	if err != nil {
		return proven{}, err
	}
	var saved proven
	text, _ := s.root.ReadFile(proofFile)
	if json.Unmarshal(text, &saved) == nil && saved.Digest == digest {
		return saved, nil
	}
	format, err := s.proveOnScratch(ctx)
	return proven{Digest: digest, Snapshots: format}, err
}

func (s *Server) saveProof() error {
	text, err := json.Marshal(s.proven)
	if err != nil {
		return err
	}
	return s.write(proofFile, string(text)+"\n", false)
}

// proveOnScratch uses a server of its own, since the proof writes and a standby cannot.
func (s *Server) proveOnScratch(ctx context.Context) (snapshot.Format, error) {
	defer s.root.RemoveAll(scratchDir) //nolint:errcheck // the next proof replaces it
	scratch, err := s.openScratch(ctx)
	if err != nil {
		return "", err
	}
	defer scratch.Close()
	p, err := scratch.startScratch(ctx)
	if err != nil {
		return "", err
	}
	ctx, cancel := p.watch(ctx)
	defer cancel(nil)
	if _, err := p.log.await(ctx, func(state progress) bool { return state.writable }); err != nil {
		return "", err
	}
	return scratch.proveSnapshots(ctx, snapshot.FormatOf)
}

func (s *Server) openScratch(ctx context.Context) (*Server, error) {
	install, err := examine(s.Install.Bin)
	if err != nil {
		return nil, err
	}
	if install.Version != s.Install.Version {
		return nil, fmt.Errorf("its major version has changed from %d to %d", s.Install.Version, install.Version)
	}
	if err := s.root.RemoveAll(scratchDir); err != nil {
		return nil, err
	}
	return Open(ctx, Options{
		Install: install, Dir: filepath.Join(s.Dir, scratchDir), Listen: s.Listen, Secret: s.Secret,
		SharedBuffers: "1MB", MaxConnections: 10,
	})
}

// startScratch makes and starts a primary whose files need not last.
func (s *Server) startScratch(ctx context.Context) (*process, error) {
	if _, err := s.run(ctx, "initdb", append(initOptions, "--no-sync", "--wal-segsize=1", "--pgdata="+inherited+dataDir)...); err != nil {
		return nil, err
	}
	if err := errors.Join(s.configure(map[string]string{"fsync": "off", "max_prepared_transactions": "0"}), s.writeAccess()); err != nil {
		return nil, err
	}
	return s.launch(proven{}, nil, nil)
}
