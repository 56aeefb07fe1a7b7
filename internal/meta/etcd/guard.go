package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"

	"github.com/sluicedb/sluice/internal/meta/store"
)

const (
	// checkInterval is how often a running member reads its whole database, which is some hundred kilobytes.
	checkInterval = 5 * time.Second
	// ownTries is how often it does so before it believes a difference in etcd's own records. The members may have changed meanwhile.
	ownTries = 8
)

// guard knows what a running member's database should hold. It hears of each write from etcd's memory, and not from the disk.
type guard struct {
	// known is nil until the member has caught up and passed a check.
	known atomic.Pointer[contents]
	// checks takes a channel for the result of a check that is made at once.
	checks chan chan error
	// damage takes the first that is found, which ends the member.
	damage chan error
	// sealed is the index of the last seal.
	sealed uint64
	// own is nil before the first check.
	own atomic.Pointer[checked]
}

// checked is what etcd's own records were at a database's last check.
type checked struct {
	database backend.Backend
	sums     map[string]uint32
}

// keepGuard runs until the member stops or is damaged.
func (m *member) keepGuard() {
	for m.guardFromNow() {
		m.known.Store(new(contents)) // which admits every record
	}
}

// guardFromNow takes the database for sound, and holds it to that. It reports whether it has
// lost track, as when the leader has sent a new database.
func (m *member) guardFromNow() (lostTrack bool) {
	first, err := m.check()
	if err != nil {
		return false
	}
	m.known.Store(&first)
	watch := m.Server.Watchable().NewWatchStream()
	defer watch.Close()
	if _, err := watch.Watch(context.Background(), 0, []byte{0}, []byte{}, first.Revision+1); err != nil {
		_ = m.condemn(err) // it has no reason to fail
		return false
	}
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for err == nil {
		select {
		case news := <-watch.Chan():
			if news.CompactRevision != 0 {
				return true
			}
			next := m.known.Load().clone()
			for _, event := range news.Events {
				next.note(toRecord(event.Kv))
			}
			for m.Server.KV().Rev() < next.Revision { // etcd tells of a write just before reads show it
				time.Sleep(time.Millisecond)
			}
			m.known.Store(&next)
		case <-ticker.C:
			_, err = m.check()
		case result := <-m.checks:
			_, err = m.check()
			result <- err
		case <-m.Server.StoppingNotify():
			return false
		}
	}
	return false
}

// readVetted reads the database as a newcomer would get it.
func (m *member) readVetted() (contents, error) {
	var file bytes.Buffer
	database := m.Server.Backend()
	snapshot := database.Snapshot() // which first makes it durable
	_, err := snapshot.WriteTo(&file)
	if err = errors.Join(err, snapshot.Close()); err != nil {
		return contents{}, err
	}
	read, err := readContents(file.Bytes())
	if known := m.known.Load(); err == nil && known != nil {
		err = known.vetAll(read)
	}
	if own := m.own.Load(); err == nil && own != nil && own.database == database { // the sender has vouched for a new one
		err = vetOwn(own.sums, read.Own, m.cluster())
	}
	if err == nil {
		m.own.Store(&checked{database, read.Own})
	}
	return read, err
}

// check seals the database if it is sound.
func (m *member) check() (contents, error) {
	read, err := m.readVetted()
	for try := 1; try < ownTries && errors.Is(err, errOwnDiffers); try++ {
		time.Sleep(pollInterval)
		read, err = m.readVetted()
	}
	if err != nil {
		return contents{}, m.condemn(err)
	}
	if read.Index > m.sealed {
		if err := writeSeal(m.dir, read); err != nil {
			slog.Debug("cannot seal etcd's database", "error", err) // the last seal and the log still tell the same
		} else {
			m.sealed = read.Index
		}
	}
	return read, nil
}

// vouch checks the database before a newcomer gets a copy of it, for which that gives up its own.
func (m *member) vouch(ctx context.Context) error {
	result := make(chan error, 1)
	select {
	case m.checks <- result:
	case <-m.Server.StoppingNotify():
		return errUnavailable
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// vetter returns the judge of records that are read from now on.
func (m *member) vetter() func(...store.Record) error {
	known := m.known.Load()
	return func(records ...store.Record) error {
		for _, r := range records {
			if known == nil {
				break
			}
			if err := known.vet(r.Key, versionOf(r)); err != nil {
				return m.condemn(err)
			}
		}
		return nil
	}
}

func (m *member) condemn(cause error) error {
	err := fmt.Errorf("its database %w: %w", errDamaged, cause)
	select {
	case m.damage <- err:
	default:
	}
	return err
}
