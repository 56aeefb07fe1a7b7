package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/wal"
)

// walHarms spoil a segment at an offset that has been written.
var walHarms = []struct {
	name  string
	spoil func(path string, offset int64) error
}{
	{"a flipped bit", flipBit},
	{"the loss", func(path string, _ int64) error { return os.Remove(path) }},
	{"a cut", func(path string, offset int64) error {
		return errors.Join(os.Truncate(path, offset), os.Truncate(path, wal.SegmentSize))
	}},
}

func flipBit(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	b := []byte{0}
	if _, err = file.ReadAt(b, offset); err == nil {
		_, err = file.WriteAt([]byte{b[0] ^ 1}, offset)
	}
	return errors.Join(err, file.Close())
}

// damageWAL spoils a running member's current segment, and then has the standbys ask for it again, or
// something crash. The member restarts in the end, since damage that lay unnoticed could add up to two lost disks.
func damageWAL(sort suits) injection {
	return func(ctx context.Context, j *Injector) error {
		n, harm := j.harm(sort), walHarms[j.Rand.IntN(len(walHarms))]
		group := j.membersOf(n.Shard)
		end, ok := j.endOfWAL(ctx, n)
		segments, _ := filepath.Glob(filepath.Join(j.Cluster.NodeDir(n.Name), "postgres/data/pg_wal", wal.SegmentName(n.Term, end-1)))
		if !ok || len(segments) == 0 {
			fmt.Fprintf(j.Log, "%s did not say where its WAL ends\n", n.Name)
			return nil
		}
		j.fault.Parts = []string{fmt.Sprint(harm.name, " of ", filepath.Base(segments[0]), " on ", n.Name)}
		err := harm.spoil(segments[0], j.Rand.Int64N(int64((end-1)%wal.SegmentSize)+1))
		j.hold(ctx, 0, 300)
		switch j.Rand.IntN(3) {
		case 0:
			_ = local.Signal(syscall.SIGTERM, j.receivers(group...)...) // they may have ended already
			j.hold(ctx, 500, 2000)
		case 1:
			_ = local.Signal(syscall.SIGKILL, n.PostgresPID) // the same
			j.hold(ctx, 500, 2000)
		}
		j.fault.Nodes = group
		return errors.Join(err, j.kill(group...))
	}
}

// endOfWAL returns how far a member has flushed or replayed its log.
func (j *Injector) endOfWAL(ctx context.Context, n health.Node) (wal.LSN, bool) {
	rows, ok := j.ask(ctx, n, "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END")
	if !ok {
		return 0, false
	}
	end, err := wal.ParseLSN(string(rows[0][0]))
	return end, err == nil
}
