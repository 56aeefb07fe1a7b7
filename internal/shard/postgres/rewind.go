package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// Left to itself, pg_rewind copies all of its source's pg_wal, with the segments that only wait to be
// used again: up to max_wal_size for a few lost commits. So the member keeps the segments that it shares
// with the source, names the fork in its application_name, and is shown only those from there to the log's end.
const (
	rewindName = "rewind-from-"
	// listFiles begins the query by which pg_rewind lists its source's files, in 15 to 18.
	listFiles = "WITH RECURSIVE files (path, filename, size, isdir) AS ("
)

// ErrNoUpstream is wrapped by the error of a rewind that could not begin, and has left the data as it was.
var ErrNoUpstream = errors.New("the primary does not answer")

// Rewind brings a fenced standby that has diverged back onto upstream's history, which
// its log shares at least up to fork. If it fails, the data may count as empty from then on.
func (s *Server) Rewind(ctx context.Context, upstream Upstream, fork wal.LSN) error {
	if err := s.unsure(ctx); err != nil {
		return err
	}
	// pg_rewind takes the ends of both logs from control files.
	end, err := s.settle(ctx)
	if err != nil {
		return err
	}
	if err := s.checkpointOn(ctx, upstream); err != nil {
		return fmt.Errorf("%w: %w", ErrNoUpstream, err)
	}
	if err := s.write(rewindMark, "", true); err != nil {
		return err
	}
	s.tail = tail{}
	s.closeSearch()
	if err := s.forgetLed(); err != nil {
		return err
	}
	crashpoint.Reach("rewind-marked")
	if err := s.removeMadeSince(end, fork); err != nil {
		return err
	}
	before, err := s.data().Inventory()
	if err != nil {
		return err
	}
	named := s.pagesToRewind(ctx, end, fork)
	if err := s.showTimeline(end); err != nil {
		return err
	}
	if err := s.rewindFiles(ctx, upstream.Addr, fork); err != nil {
		return err
	}
	if err := s.vouchForChanges(ctx, upstream, before, named); err != nil {
		return err
	}
	crashpoint.Reach("rewind-copied")
	// The files are whole only after some of upstream's WAL. While they count
	// as empty, the standby streams under a name whose acknowledgements do not count.
	p, err := s.start(ctx, s.streaming(upstream, "rewind"))
	if err != nil {
		return err
	}
	ctx, cancel := p.streams(ctx)
	defer cancel(nil)
	if _, err := p.log.await(ctx, func(state progress) bool { return state.consistent }); err != nil {
		s.Stop(0)
		return err
	}
	return s.unmark()
}

func (s *Server) rewindFiles(ctx context.Context, source string, fork wal.LSN) error {
	// The page before the fork may be the last of a segment.
	fork -= min(fork, wal.PageSize)
	defer s.root.RemoveAll(partialDir) //nolint:errcheck // tidy tries again
	shared, err := s.setAside(fork)
	if err != nil {
		return err
	}
	_, err = s.run(ctx, "pg_rewind", "--target-pgdata="+inherited+dataDir, "--source-server="+conninfo(source, rewindName+fork.String()), "--no-ensure-shutdown")
	if err != nil {
		return err
	}
	if !s.exists(labelFile) {
		return errors.New("pg_rewind found nothing to do")
	}
	for _, name := range shared {
		if err := s.root.Rename(partialDir+"/"+name, walDir+"/"+name); err != nil {
			return err
		}
	}
	return s.sync(walDir)
}

// pagesToRewind returns those that a stopped server's log names since its last checkpoint before a fork, or nil if it cannot tell.
func (s *Server) pagesToRewind(ctx context.Context, end wal.Position, fork wal.LSN) damage.Parts {
	c, err := s.readControl(ctx)
	checkpoint, unknown := wal.ParseLSN(c.checkpoint())
	named := damage.Parts{}
	if err != nil || unknown != nil || checkpoint >= fork || s.scanWAL(end, checkpoint, named.NoteBlocks) != nil {
		return nil
	}
	return named
}

// vouchForChanges has the source look at the pages that a rewind has copied, since that verifies none.
func (s *Server) vouchForChanges(ctx context.Context, upstream Upstream, before damage.Inventory, named damage.Parts) error {
	after, err := s.data().Inventory()
	if err != nil {
		return err
	}
	return s.askVouch(ctx, upstream, dataDir, after.ChangedSince(before, named).Words()...)
}

// setAside links the segments that lie before the fork's into partialDir, since pg_rewind removes what its source does not list.
func (s *Server) setAside(fork wal.LSN) (shared []string, err error) {
	names, err := s.names(walDir)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(s.root.RemoveAll(partialDir), s.root.Mkdir(partialDir, 0o700)); err != nil {
		return nil, err
	}
	for _, name := range names {
		if match := walFileName.FindStringSubmatch(name); match == nil || match[2] == ".history" || match[2] >= segmentNumber(fork) {
			continue
		}
		if err := s.root.Link(walDir+"/"+name, partialDir+"/"+name); err != nil {
			return nil, err
		}
		shared = append(shared, name)
	}
	return shared, nil
}

// segmentNumber returns the part of a segment's name that follows its timeline.
func segmentNumber(at wal.LSN) string { return wal.SegmentName(0, at)[8:] }

// hideSegments narrows a rewind's listing of files, also by the bounds that come with the vouching. It leaves any other message as it is.
func hideSegments(message pgproto3.FrontendMessage, application string) pgproto3.FrontendMessage {
	query, isQuery := message.(*pgproto3.Query)
	from, isRewind := strings.CutPrefix(application, rewindName)
	fork, err := wal.ParseLSN(from)
	if !isQuery || !isRewind || err != nil || !strings.HasPrefix(query.String, listFiles) {
		return message
	}
	return &pgproto3.Query{String: fmt.Sprintf(`SELECT * FROM (%s) listed (path) WHERE path !~ '^(pg_wal/[0-9A-F]{24}|%s.*)$'
		OR path ~ '^pg_wal/' AND right(path, 16) BETWEEN '%s' AND right(pg_walfile_name(pg_current_wal_insert_lsn()), 16)`,
		query.String, damage.JournalFile, segmentNumber(fork))}
}

// checkpointOn has the source's control file show its timeline. That writes all its buffers at once, so it is spared a second time.
func (s *Server) checkpointOn(ctx context.Context, source Upstream) error {
	row, err := s.queryOn(ctx, source.Addr, "SELECT timeline_id FROM pg_control_checkpoint()")
	if err == nil && row[0] != strconv.FormatUint(source.Slot.Term, 10) {
		_, err = s.queryOn(ctx, source.Addr, "CHECKPOINT")
	}
	return err
}

// connectOn logs in to another member.
func (s *storage) connectOn(ctx context.Context, addr string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(endpoint(addr))
	if err != nil {
		return nil, err
	}
	config.Password, config.RuntimeParams = s.password(), nil
	return pgconn.ConnectConfig(ctx, config)
}

// queryOn is query on another member.
func (s *Server) queryOn(ctx context.Context, addr, sql string) ([]string, error) {
	conn, err := s.connectOn(ctx, addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	return query(ctx, conn, sql)
}

// removeMadeSince removes the relations that a stopped server's log made after a fork, which may be zero. The new primary may give
// their numbers to others, and pg_rewind would replace only the pages that this log names: not those of an index's unfinished build.
func (s *Server) removeMadeSince(end wal.Position, fork wal.LSN) error {
	if fork == 0 {
		return nil
	}
	made := map[string]bool{}
	err := s.scanWAL(end, fork, func(r *wal.Record) {
		if relation, ok := r.Creation(); ok {
			file, _ := bounds.FileOf(relation, 0)
			made[file.String()] = true
		}
	})
	return cmp.Or(err, s.data().EachRelationFile(func(relation, part string) error {
		if !made[relation] {
			return nil
		}
		return s.root.Remove(path.Join(dataDir, relation+part))
	}))
}
