package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/sluicedb/sluice/internal/alarm"
	tracked "github.com/sluicedb/sluice/internal/shard/damage"
)

const pageSize = 8 << 10

// zeroPage restarts a member with zeros in a page that its scrub has seen. Half the time its whole shard
// restarts, so that it could be elected. Replay may mend the page, and otherwise the member must copy anew.
func zeroPage(ctx context.Context, j *Injector) error {
	n := j.harm(isMember)
	group := j.membersOf(n.Shard)
	if j.Rand.IntN(2) == 0 {
		j.fault.Nodes = group
	}
	data := func(name string) string { return filepath.Join(j.Cluster.NodeDir(name), "postgres/data") }
	j.checkpoint(ctx, n.Shard)
	listed, err := j.inCatalog(ctx, n)
	if err != nil {
		return err
	}
	seen := func() map[string][]int {
		pages := tracked.SettledPages(data(n.Name))
		maps.DeleteFunc(pages, func(file string, _ []int) bool { return !listed(file) })
		return pages
	}
	j.await(ctx, loadLimit, func() bool { return len(seen()) > 0 })
	if err := j.kill(j.fault.Nodes...); err != nil {
		return err
	}
	pages := seen()
	if len(pages) == 0 {
		fmt.Fprintf(j.Log, "the scrub of %s has seen no table yet\n", n.Name)
		return nil
	}
	file := slices.Sorted(maps.Keys(pages))[j.Rand.IntN(len(pages))]
	page := pages[file][j.Rand.IntN(len(pages[file]))]
	has := func(name string) bool { return hasPage(filepath.Join(data(name), file), page) }
	if !has(n.Name) {
		return nil // its table has been emptied since
	}
	j.fault.Parts = []string{fmt.Sprint("page ", page, " of ", file, " on ", n.Name)}
	err = zeroAt(filepath.Join(data(n.Name), file), page)
	for _, name := range j.fault.Nodes {
		err = errors.Join(err, j.start(name))
	}
	j.hold(ctx, 100, 3000)
	j.awaitHealthy(ctx)
	j.awaitMending(ctx, n, file, func() bool {
		if !has(n.Name) {
			j.noteSuccessors(ctx)
			j.checkpoint(ctx, n.Shard) // replay may have mended the page in the buffers only
		}
		return has(n.Name) || !slices.ContainsFunc(group, has)
	})
	return err
}

// checkpoint has a shard's primary write one, and then its standbys.
func (j *Injector) checkpoint(ctx context.Context, shard int) {
	for _, sort := range []suits{isPrimary, isStandby} {
		for _, n := range j.status.Nodes {
			if sort(n) && n.Shard == shard {
				j.ask(ctx, n, "CHECKPOINT")
			}
		}
		alarm.Sleep(ctx, alarm.Period) // for replay
	}
}

func hasPage(path string, page int) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	content := make([]byte, pageSize)
	_, err = file.ReadAt(content, int64(page)*pageSize)
	return err == nil && !bytes.Equal(content, make([]byte, pageSize))
}

func zeroAt(path string, page int) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, pageSize), int64(page)*pageSize)
	return errors.Join(err, file.Close())
}
