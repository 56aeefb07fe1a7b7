// Package restore is what a shard's member does to come from an archive. `sluice restore` drives it, in tools/restore.
//
//  1. The command writes the point into each shard's record, where no member has taken part yet.
//  2. Every member fetches its shard's base backup and WAL, and replays exactly to the point.
//  3. Each shard's first member is promoted, and finishes what was prepared as the homes' outcome rows say.
//  4. Once all have, each first member is renewed: it gets the new cluster's passwords, and the old ids expire.
//     It then looks for damage in its files, and the other members replay its WAL. From then on any can stand in for it.
//  5. Once all are renewed, the command marks the records as done. Only then do members enrol.
//
// Until then no member holds anything that the archive lacks, and no outcome row changes. So any node and the command
// may be killed, and any directory emptied or damaged: each step gives the same result when it is taken again.
package restore

import (
	"context"
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/internal/wal"
)

// Stage is how far a member's directory has come.
type Stage int

// The stages. A member counts as Promoted once it may have WAL beyond the point, its own or another's.
const (
	Fetching Stage = iota
	Replaying
	Replayed
	Promoted
	Renewed
)

// Mark is what a member's directory says of a restore. The zero Mark means that it has no data from one that is under way.
type Mark struct {
	ID    string `json:"id"`
	Stage Stage  `json:"stage"`
	// Renewal is set once it is Renewed, or takes another's WAL.
	Renewal topology.Renewal `json:"renewal,omitzero"`
}

// Keeps reports whether a directory may take its data into a shard whose restore is over.
// Any other that was promoted could win the election, or pass for being on the winner's history.
func (m Mark) Keeps(r topology.Restore) bool {
	return m.ID == r.ID && (m.Stage == Replayed || m.Stage == Renewed && m.Renewal == r.Renewal)
}

// Order has a member recover, unless it has or does.
type Order struct {
	// Run differs between runs of the command. A failure is final within one.
	Run string
	// Patience is for how long an object store may fail a read.
	Patience time.Duration
	// Measures asks for ReplayLeft, which costs a login.
	Measures bool
}

// Progress is a member's answer to an Order.
type Progress struct {
	Stage Stage
	// Fetched counts bytes as they are unpacked. Replay has ReplayLeft bytes to go.
	Fetched, ReplayLeft uint64
}

// Prepared is a transaction that was prepared at the point.
type Prepared struct {
	Name    string
	Attempt txid.Attempt
	Home    int
	// MayBeUnvoted says that the shard's watermark has passed it, which it never does for a branch that has voted.
	MayBeUnvoted bool
	// Committed is filled in by its home.
	Committed bool
}

// Source is a member that has been renewed.
type Source struct {
	// Addr is filled in by the command.
	Addr    string
	Renewal topology.Renewal
	History wal.History
	End     wal.Position
}

// A Step is a call that reaches a Member.
type Step[Request, Response any] struct {
	method string
	take   func(*Member, context.Context, Request) (Response, error)
}

// The steps. Those from ListPrepared to Renew are for a shard's first member, and Share is for the others.
var (
	Recover      = Step[Order, Progress]{"restore.recover", (*Member).recover}
	ListPrepared = Step[struct{}, []Prepared]{"restore.prepared", (*Member).listPrepared}
	Judge        = Step[[]Prepared, []Prepared]{"restore.judge", (*Member).judge}
	Finish       = Step[[]Prepared, struct{}]{"restore.finish", (*Member).finish}
	Renew        = Step[struct{}, Source]{"restore.renew", (*Member).renew}
	Share        = Step[Source, struct{}]{"restore.share", (*Member).share}
	readPiece    = Step[piece, []byte]{"restore.piece", (*Member).readPiece}
)

// Failure is a member's own account of why a step failed. After any other error it has not answered, or is not ready.
type Failure string

func (f Failure) Error() string { return string(f) }

var errNotReady = errors.New("it is not ready for that step")

type request[T any] struct {
	ID   string
	Body T
}

type reply[T any] struct {
	Body    T
	Failure Failure
}

// Call has the member at addr take the step, if it is part of the restore with that id.
func (s Step[Request, Response]) Call(ctx context.Context, dialer *link.Dialer, addr, id string, body Request) (Response, error) {
	var r reply[Response]
	err := dialer.Call(ctx, addr, s.method, request[Request]{id, body}, &r)
	if r.Failure != "" {
		err = r.Failure
	}
	return r.Body, err
}

// Serve answers the steps with the Member that find returns for a restore's id.
func Serve(mux *link.Mux, find func(id string) (*Member, error)) {
	Recover.serve(mux, find)
	ListPrepared.serve(mux, find)
	Judge.serve(mux, find)
	Finish.serve(mux, find)
	Renew.serve(mux, find)
	Share.serve(mux, find)
	readPiece.serve(mux, find)
}

func (s Step[Request, Response]) serve(mux *link.Mux, find func(id string) (*Member, error)) {
	link.HandleCall(mux, s.method, func(ctx context.Context, q request[Request]) (r reply[Response], err error) {
		m, err := find(q.ID)
		if err != nil {
			return r, err
		}
		if r.Body, err = s.take(m, ctx, q.Body); err == nil || errors.Is(err, errNotReady) || m.ctx.Err() != nil {
			return r, err
		}
		r.Failure = Failure(err.Error())
		return r, nil
	})
}
