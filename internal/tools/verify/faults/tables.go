package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/tools/health"
)

// noticeLimit is how long a member may take to find that a file has gone.
const noticeLimit = time.Minute

// anyTable picks the file of one of the clients' tables or indexes that has contents.
func (j *Injector) anyTable(node string) (string, error) {
	// Five digits are those of the clients' database, and of what was made in it.
	files, err := filepath.Glob(filepath.Join(j.Cluster.NodeDir(node), "postgres/data/base/?????/[0-9][0-9][0-9][0-9][0-9]"))
	files = slices.DeleteFunc(files, func(file string) bool { return !hasContents(file) })
	if len(files) == 0 {
		return "", errors.Join(fmt.Errorf("%s has no tables", node), err)
	}
	return files[j.Rand.IntN(len(files))], nil
}

func hasContents(file string) bool {
	info, err := os.Stat(file)
	return err == nil && info.Size() > 0
}

// isOrphan reports that a member's catalog surely has no such file. A crash leaves
// behind those of the transactions that it ends, and nothing misses them.
func (j *Injector) isOrphan(ctx context.Context, n health.Node, file string) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := pgconn.Connect(ctx, j.Cluster.SocketDSN(n))
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	found := conn.ExecParams(ctx, "SELECT 1 FROM pg_class WHERE pg_relation_filenode(oid) = $1", [][]byte{[]byte(file)}, nil, nil, nil).Read()
	return found.Err == nil && len(found.Rows) == 0
}

// loseTable removes the file of a table or index under a running member, and waits until it is back or its table is gone.
func loseTable(sort suits) injection {
	return func(ctx context.Context, j *Injector) error {
		n := j.pick(sort)
		file, err := j.anyTable(n.Name)
		if err != nil {
			return err
		}
		if err := os.RemoveAll(file); err != nil {
			return err
		}
		relative, err := filepath.Rel(j.Cluster.NodeDir(n.Name), file)
		group := j.names(func(o health.Node) bool { return isMember(o) && o.Shard == n.Shard })
		has := func(name string) bool { return hasContents(filepath.Join(j.Cluster.NodeDir(name), relative)) }
		mended := j.await(ctx, noticeLimit, func() bool { return has(n.Name) || !slices.ContainsFunc(group, has) })
		// The catalog is asked last, since the transaction that made the file may not have ended before.
		if !mended && !j.isOrphan(ctx, n, filepath.Base(file)) && ctx.Err() == nil {
			j.Stuck = append(j.Stuck, fmt.Sprintf("%s still lacks %s after %v", n.Name, relative, noticeLimit))
		}
		return err
	}
}

// cutTable restarts a member with a table's or index's file cut at a page's end. Half the time its whole shard
// restarts, so that it could be elected. Replay may mend the file, and otherwise the member must copy anew.
func cutTable(_ context.Context, j *Injector) error {
	n := j.pick(isMember)
	if j.Rand.IntN(2) == 0 {
		j.fault.Nodes = j.names(func(o health.Node) bool { return isMember(o) && o.Shard == n.Shard })
	}
	if err := j.kill(j.fault.Nodes...); err != nil {
		return err
	}
	file, err := j.anyTable(n.Name)
	if err != nil {
		return err
	}
	info, err := os.Stat(file)
	if err != nil {
		return err
	}
	const page = 8 << 10
	j.fault.Parts = []string{fmt.Sprint(filepath.Base(file), " of ", n.Name)}
	return os.Truncate(file, j.Rand.Int64N(max(info.Size()/page, 1))*page)
}
