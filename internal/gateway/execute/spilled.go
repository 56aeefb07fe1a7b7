package execute

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/execute/spool"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/stash"
)

// spilled is a table's rows once they have left memory. A step reads them from a file on its shard.
type spilled struct {
	*spool.Spool
	// file has all of the spool, or the one share that the table stands for. SentTo lists the shards that have it.
	file   *spool.File
	sentTo []int
	// by is what has divided the spool among the shards, if anything.
	by []physical.KeyColumn
	// owners is set if the rows are to be dealt out.
	owners *owners
}

// share returns the rows of one shard.
func (s *spilled) share(shard int) table {
	file := s.Share(shard)
	return table{rows: int(file.Rows), spilled: &spilled{file: file}}
}

// directory returns the parameter by which a step finds a column.
func (s *spilled) directory(column int) argument {
	return argument{value: fmt.Appendf(nil, "{%s}", strings.Trim(strings.ReplaceAll(fmt.Sprint(s.file.Directory(column)), " ", ","), "[]"))}
}

// readingFiles returns a step that takes each of its spilled inputs from a file.
func readingFiles(step *physical.Step, tables []*table) *physical.Step {
	for i, t := range tables {
		if t != nil && t.spilled != nil {
			step = plan.Redirect(step, i, func(params []int) string { return t.spilled.file.Query(params, slices.Contains(step.Rescans, i)) })
		}
	}
	return step
}

// scratch is what a statement has on disks.
type scratch struct {
	queues []*boundary.Queue
	files  []*stash.File
}

func (r *Run) newQueue() *boundary.Queue {
	q := r.env.Host.Stage()
	r.scratch.queues = append(r.scratch.queues, q)
	return q
}

func (s *scratch) free() {
	for _, q := range s.queues {
		q.Truncate(0)
	}
	for _, f := range s.files {
		f.Remove()
	}
	*s = scratch{}
}

// thrifty is a queue that leaves half of the gateway's disk to results, so that no transaction is refused for its sake.
type thrifty struct{ *boundary.Queue }

func (q thrifty) Append(p []byte) error {
	if !q.Budget().Ample() {
		e := sqlerr.New("53400", "gathered rows have used up their half of the gateway's disk")
		e.Hint = "Filter earlier, or give the gateway a larger --spill-size and a disk that holds it."
		return e
	}
	return q.Queue.Append(p)
}

// maxUploads is how many files a statement sends at once.
const maxUploads = 8

// upload is a file that a shard needs for the step that is being added.
type upload struct {
	file  *spool.File
	shard int
}

// supply notes the files that a shard lacks for its part of a step.
func (e *execution) supply(step *physical.Step, tables []*table, shard int) {
	for _, arg := range step.Args {
		if arg.Source != physical.FromStep || e.onlyPlans {
			continue
		}
		if s := tables[arg.Step].spilled; s != nil && s.file.Rows > 0 && !slices.Contains(s.sentTo, shard) {
			s.sentTo, e.uploads = append(s.sentTo, shard), append(e.uploads, upload{s.file, shard})
		}
	}
}

// sendFiles returns once the shards have them.
func (e *execution) sendFiles() error {
	r, files := e.run, make([]*stash.File, len(e.uploads))
	group, ctx := errgroup.WithContext(r.env.Context)
	group.SetLimit(maxUploads)
	for i, u := range e.uploads {
		group.Go(func() (err error) {
			files[i], err = r.sendFile(ctx, u)
			return explainUpload(err, u.shard)
		})
	}
	err := group.Wait()
	e.uploads, r.scratch.files = nil, append(r.scratch.files, slices.DeleteFunc(files, func(f *stash.File) bool { return f == nil })...)
	if err != nil && r.env.Context.Err() != nil {
		return context.Cause(r.env.Context)
	}
	return err
}

func (r *Run) sendFile(ctx context.Context, u upload) (*stash.File, error) {
	patient, cancel := context.WithTimeout(ctx, r.env.Patience)
	defer cancel()
	link, err := r.x.cluster.Link(patient, u.shard, shards.Bulk)
	if err != nil {
		return nil, err
	}
	file, err := stash.Create(link.Conn, u.file.Name)
	if err != nil {
		return nil, err
	}
	if err := u.file.Each(func(part []byte) error { return file.Append(ctx, part) }); err != nil {
		return file, err
	}
	return file, file.Flush(ctx)
}

func explainUpload(err error, shard int) error {
	switch _, own := errors.AsType[*sqlerr.Error](err); {
	case err == nil || own:
		return err
	case errors.Is(err, stash.ErrFull):
		e := sqlerr.New("53100", "the disk of shard %d has %v", shard, err)
		e.Hint = "Filter earlier, or join on the shard key."
		return e
	}
	return attempt.ShardLost(shard, err)
}

// lostFile reports whether a shard has not found one of its files.
func lostFile(err error) bool {
	e, ok := errors.AsType[*sqlerr.Error](err)
	return ok && e.Code == "55000" && e.SchemaName == "sluice" && e.TableName == "stash"
}

// owners is the shard of each spilled row, in their order.
type owners struct {
	queue *boundary.Queue
	// latest follow those in the queue.
	latest []byte
}

func (o *owners) add(shard int) (err error) {
	if o.latest = binary.BigEndian.AppendUint16(o.latest, uint16(shard)); len(o.latest) == chunkSize {
		err, o.latest = o.queue.Append(o.latest), o.latest[:0]
	}
	return err
}

// next takes some from the front. It returns none after the last, and if o is nil.
func (o *owners) next() (shards []int, _ error) {
	if o == nil {
		return nil, nil
	}
	front := o.latest
	if o.queue.Len() == 0 {
		o.latest = nil
	} else {
		front = make([]byte, chunkSize)
		if _, err := o.queue.ReadAt(front, 0); err != nil {
			return nil, err
		}
		o.queue.Discard(chunkSize)
	}
	for shard := range slices.Chunk(front, 2) {
		shards = append(shards, int(binary.BigEndian.Uint16(shard)))
	}
	return shards, nil
}
