// Package damage finds what PostgreSQL's checksums miss in one member's files: zeroed and outdated pages, and files that were cut or lost.
//
// A Tracker follows the member's WAL into a bounds.Set, keeps that across restarts, and judges what PostgreSQL reads, and each file that goes.
// A Scrub shows it the pages that nobody reads. Extents and an Inventory watch the files themselves, also those
// that have no bounds. Each lasts for one run of PostgreSQL. Files are named from the data directory.
//
// The tests that need a real server are in package postgres.
package damage

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/wal"
)

// ErrDamaged means that the data must be replaced.
var ErrDamaged = errors.New("the data directory is damaged")

// Server is one run of PostgreSQL.
type Server interface {
	// Running reports whether it has started, and the files are still its own.
	Running() bool
	// Connect logs in to the clients' database, or else to postgres. It returns nil if that does not exist yet.
	Connect(ctx context.Context, clients bool) (*pgconn.PgConn, error)
	// Transactions lists a primary's, without their subtransactions, and then flushes its WAL.
	Transactions(ctx context.Context) (_ wal.Running, flushed wal.LSN, _ error)
	// OldestNeeded returns a transaction before which no snapshot asks for parents.
	OldestNeeded(ctx context.Context) (xid uint32, _ error)

	// History returns that of the newest timeline that has any WAL. A read of PostgreSQL's may be waiting for it.
	History() (wal.History, error)
	// Flush has a primary flush its WAL, and returns how far that is known to be flushed, also if it fails. A standby gives zero.
	Flush(ctx context.Context) wal.LSN
	// SecureWAL flushes the WAL of a primary that may get a successor. It needs no login, but may wait for any read.
	SecureWAL(ctx context.Context) error
	// KeepWAL keeps the WAL from a position on.
	KeepWAL(ctx context.Context, from wal.LSN) error
	// SearchWAL shows found what pg_waldump prints with some options, from the newest segment back
	// to a position, until that says yes. It reports whether the WAL still reaches back so far.
	SearchWAL(ctx context.Context, since wal.LSN, options []string, found func(records string) bool) (reaches bool, err error)

	// NoteDamage makes the member unhealthy, and IsDamaged reports whether it is.
	NoteDamage(sign string)
	IsDamaged() bool
	// Condemn also takes it out of service, and returns the damage. A read of PostgreSQL's may be waiting for it.
	Condemn(sign string) error
}
