package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
)

// noticeLimit is how long a member may take to find that a file has gone.
const noticeLimit = time.Minute

// anyTable picks the file of one of the clients' tables or indexes that has contents, and that suits.
func (j *Injector) anyTable(node string, suits func(file string) bool) (string, error) {
	// Five digits are those of the clients' database, and of what was made in it.
	files, err := filepath.Glob(filepath.Join(j.Cluster.NodeDir(node), "postgres/data/base/?????/[0-9][0-9][0-9][0-9][0-9]"))
	files = slices.DeleteFunc(files, func(file string) bool { return !hasContents(file) || !suits(file) })
	if len(files) == 0 {
		return "", errors.Join(fmt.Errorf("%s has no tables", node), err)
	}
	return files[j.Rand.IntN(len(files))], nil
}

func hasContents(file string) bool {
	info, err := os.Stat(file)
	return err == nil && info.Size() > 0
}

// inCatalog returns a test of whether a file is in a member's catalog now. A crash leaves
// behind those of the transactions that it ends, and nothing would miss them.
func (j *Injector) inCatalog(ctx context.Context, n health.Node) (func(file string) bool, error) {
	var rows [][][]byte
	if !j.await(ctx, serviceLimit, func() (ok bool) {
		rows, ok = j.ask(ctx, n, "SELECT relfilenode FROM pg_class WHERE oid >= 16384 AND relpersistence = 'p'")
		return ok
	}) {
		return nil, fmt.Errorf("%s does not list its tables", n.Name)
	}
	return func(file string) bool {
		return slices.ContainsFunc(rows, func(row [][]byte) bool { return string(row[0]) == filepath.Base(file) })
	}, nil
}

// awaitMending fails the run if a member keeps its damage.
func (j *Injector) awaitMending(ctx context.Context, n health.Node, file string, mended func() bool) {
	if !j.await(ctx, noticeLimit, mended) && ctx.Err() == nil {
		j.Stuck = append(j.Stuck, fmt.Sprintf("%s has not mended %s after %v", n.Name, file, noticeLimit))
	}
}

// loseTable removes the file of a table or index under a running member, and waits until it is back or its table is gone.
func loseTable(sort suits) injection {
	return func(ctx context.Context, j *Injector) error {
		n := j.harm(sort)
		listed, err := j.inCatalog(ctx, n)
		if err != nil {
			return err
		}
		file, err := j.anyTable(n.Name, listed)
		if err != nil {
			return err
		}
		if err := os.RemoveAll(file); err != nil {
			return err
		}
		relative, err := filepath.Rel(j.Cluster.NodeDir(n.Name), file)
		group := j.membersOf(n.Shard)
		has := func(name string) bool { return hasContents(filepath.Join(j.Cluster.NodeDir(name), relative)) }
		j.awaitMending(ctx, n, relative, func() bool { return has(n.Name) || !slices.ContainsFunc(group, has) })
		return err
	}
}

// cutTable restarts a member with a table's or index's file cut at a page's end. Half the time its whole shard
// restarts, so that it could be elected. Replay may mend the file, and otherwise the member must copy anew.
func cutTable(_ context.Context, j *Injector) error {
	n := j.harm(isMember)
	if j.Rand.IntN(2) == 0 {
		j.fault.Nodes = j.membersOf(n.Shard)
	}
	if err := j.kill(j.fault.Nodes...); err != nil {
		return err
	}
	file, err := j.anyTable(n.Name, hasContents)
	if err != nil {
		return err
	}
	info, err := os.Stat(file)
	if err != nil {
		return err
	}
	j.fault.Parts = []string{fmt.Sprint(filepath.Base(file), " of ", n.Name)}
	return os.Truncate(file, j.Rand.Int64N(max(info.Size()/pageSize, 1))*pageSize)
}
