package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/shard/damage"
)

// pg_basebackup copies a short file or a zeroed page as it is, and checks no page whose header names a recent
// position, as garbage does. So a copy counts only once its source has looked at all its files afterwards.
// What was damaged when it was copied is damaged still, or has been written anew, and so is in the copy's WAL.

// vouchQuery begins a member's request for that, which its node answers. The copy's slot follows, and after a rewind its files.
const vouchQuery = "VOUCH FOR "

// Vouch reads the named files, or else all the data, at full speed, and fails if it finds damage. It does not go by
// what a statement has met: that may be on every member alike, or in a table that is gone, and no copy would ever count.
func (s *soundness) Vouch(ctx context.Context, files ...string) error {
	return s.vouch(ctx, func(ctx context.Context, scrub *damage.Scrub) error { return scrub.Hurry(ctx, files) })
}

// VouchForReads is Vouch for files whose every page PostgreSQL has just used. The guard has judged those, but not what is missing.
func (s *soundness) VouchForReads(ctx context.Context, files []string) error {
	if state, _ := s.Guard(); state != GuardOn {
		return s.Vouch(ctx, files...)
	}
	return s.vouch(ctx, func(context.Context, *damage.Scrub) error { return nil })
}

func (s *soundness) vouch(ctx context.Context, read func(context.Context, *damage.Scrub) error) error {
	p := s.running.Load()
	if p == nil || p.scrub.Load() == nil {
		return errNotRunning
	}
	s.vouching.Add(1)
	defer s.vouching.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.lifetime(), cancel)()
	// A whole copy would be lost to a login that fails once.
	const patience = 30 * time.Second
	began := time.Now()
	return poll(ctx, func() (bool, error) {
		missing, err := s.checkUp(ctx)
		if missing != "" {
			err = fmt.Errorf("%w: it lacks %s", ErrDamaged, missing)
		} else if err == nil {
			err = read(ctx, p.scrub.Load())
		}
		if s.condemned.Load() {
			err = s.Damage()
		}
		if errors.Is(err, ErrDamaged) || time.Since(began) > patience {
			return true, err
		}
		return err == nil, nil
	})
}

// answerVouch leaves any other message as it is. It turns a request into a
// query for the slot, which is gone if this is no longer the server that was copied. The bounds are saved for it to fetch.
func (s *soundness) answerVouch(ctx context.Context, message pgproto3.FrontendMessage) (pgproto3.FrontendMessage, error) {
	query, isQuery := message.(*pgproto3.Query)
	if !isQuery || !strings.HasPrefix(query.String, vouchQuery) {
		return message, nil
	}
	slot, files, _ := strings.Cut(strings.TrimPrefix(query.String, vouchQuery), " ")
	slot = strings.ReplaceAll(slot, "'", "''")
	err := s.Vouch(ctx, strings.Fields(files)...)
	if p := s.running.Load(); p != nil && err == nil {
		_ = p.tracker.Save() // the copy can do without
	}
	return &pgproto3.Query{String: fmt.Sprintf("SELECT 1 FROM pg_replication_slots WHERE slot_name = '%s'", slot)}, err
}

// askVouch returns once upstream has vouched for the copy that was just taken into dir, of these files or of all,
// and has handed over its bounds. Its error never says that this member is damaged.
func (s *soundness) askVouch(ctx context.Context, upstream Upstream, dir string, files ...string) error {
	conn, err := s.connectOn(ctx, upstream.Addr)
	var row []string
	if err == nil {
		defer conn.Close(ctx)
		row, err = query(ctx, conn, vouchQuery+upstream.Slot.String()+" "+strings.Join(files, " "))
	}
	if err == nil && row == nil {
		err = errors.New("it no longer has the copy's slot")
	}
	if err != nil {
		return fmt.Errorf("the source does not vouch for the copy: %w", err)
	}
	return s.fetchBounds(ctx, conn, path.Join(dir, damage.SourceFile))
}

// fetchBounds copies the source's journal. If a new one replaces that meanwhile, its checksums end it there.
func (s *soundness) fetchBounds(ctx context.Context, conn *pgconn.PgConn, name string) error {
	const pieceSize = 8 << 20
	file, err := s.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	for offset, more := 0, true; more && err == nil; offset += pieceSize {
		sql := fmt.Sprintf("SELECT pg_read_binary_file('%s', %d, %d, true)", damage.JournalFile, offset, pieceSize)
		result := conn.ExecParams(ctx, sql, nil, nil, nil, []int16{pgproto3.BinaryFormat}).Read()
		if err = result.Err; err == nil {
			more = len(result.Rows[0][0]) == pieceSize
			_, err = file.Write(result.Rows[0][0])
		}
	}
	return errors.Join(err, file.Sync(), file.Close(), s.give(name), s.sync(path.Dir(name)))
}
