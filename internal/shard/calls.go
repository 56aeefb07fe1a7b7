package shard

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/restore"
	"github.com/sluicedb/sluice/internal/rollcall"
	"github.com/sluicedb/sluice/internal/shard/backup"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/stash"
)

const (
	methodStatus = "member.status"
	methodSwitch = "member.switch"
	methodYield  = "member.yield"

	// switchTime bounds a planned switch, the old primary's checkpoint included.
	switchTime = 5 * time.Minute
)

// Status is what a shard node says of itself.
type Status struct {
	Name  string `json:"name"`
	Shard int    `json:"shard"`
	Zone  string `json:"zone,omitempty"`
	PID   int    `json:"pid"`
	// PostgresPID is the postmaster's, or 0 while PostgreSQL is not running.
	PostgresPID int `json:"postgres_pid"`
	// Term is the highest term that the member knows of.
	Term uint64 `json:"term"`
	// State says in a word what the member is doing, for people to read.
	State string `json:"state"`
	// Primary means that the member serves the shard.
	Primary bool `json:"primary"`
	// CaughtUp means that the member counts toward an election, and is not so far behind that a failover would wait long for it.
	CaughtUp bool `json:"caught_up"`
	// LagBytes is how much of its primary's WAL a standby has not replayed, and LagSeconds the age of the oldest of that.
	LagBytes   uint64  `json:"lag_bytes"`
	LagSeconds float64 `json:"lag_seconds"`
	// Unsound means that the member could not serve as it is, and Problem says why.
	Unsound bool `json:"unsound,omitempty"`
	// Isolated means that it has long been out of touch: as a primary with both standbys, else with any primary.
	Isolated bool `json:"isolated,omitempty"`
	// Reading means that it is a former primary that reads its changed files, which takes as long as they are large.
	Reading bool `json:"reading,omitempty"`
	// Restarting means that the member waits for its turn to restart PostgreSQL.
	Restarting bool `json:"restarting,omitempty"`
	// Forming means that a split has yet to give the shard any keys. Copied is how many bytes of the parent a copy has so far.
	Forming bool  `json:"forming,omitempty"`
	Copied  int64 `json:"copied,omitempty"`
	// InDoubt counts the transactions that have been prepared for over a second.
	InDoubt int `json:"in_doubt"`
	// Problem is the last failure that the member has not yet got over.
	Problem string `json:"problem,omitempty"`
	// Loss is set by a member that keeps its shard waiting for the operator.
	Loss *Loss `json:"loss,omitempty"`
	// PageGuard says whether PostgreSQL's reads are checked, and PageGuardReason why that is refused. Both are empty at first.
	PageGuard       postgres.GuardState `json:"page_guard,omitempty"`
	PageGuardReason string              `json:"page_guard_reason,omitempty"`
	// Archive is set by the primary of shard 0, if it has one.
	Archive *backup.Progress `json:"archive,omitempty"`
}

// AskStatus returns the status of the shard node at addr.
func AskStatus(ctx context.Context, dialer *link.Dialer, addr string) (Status, error) {
	var status Status
	err := dialer.Call(ctx, addr, methodStatus, struct{}{}, &status)
	return status, err
}

// Switch makes the member at addr its shard's primary, and returns once it
// serves. It fails, leaving the primary alone, if the member has not caught up.
func Switch(ctx context.Context, dialer *link.Dialer, addr string) error {
	return dialer.Call(ctx, addr, methodSwitch, struct{}{}, &struct{}{})
}

func (n *node) mux() *link.Mux {
	mux := link.NewMux()
	mux.Name = topology.LinkName(n.Shard, n.Name)
	mux.Relays = n.isMember
	mux.Handle(kindElection, n.acceptPeer)
	confirm.Answer(mux, n.upholds)
	link.HandleCall(mux, methodStatus, n.answerStatus)
	link.HandleCall(mux, shardwire.MethodServes, n.answerServes)
	link.HandleCall(mux, methodSwitch, n.takeOver)
	link.HandleCall(mux, methodAcceptLoss, n.acceptLoss)
	link.HandleCall(mux, methodYield, n.yield)
	link.HandleCall(mux, methodExcuse, n.answerExcuse)
	link.HandleCall(mux, methodSuccessors, n.answerSuccessors)
	link.HandleCall(mux, methodMove, n.answerMove)
	link.HandleCall(mux, methodResume, n.answerResume)
	link.HandleCall(mux, methodUsage, n.answerUsage)
	link.HandleCall(mux, methodRelieve, n.answerRelieve)
	link.HandleCall(mux, methodOffer, n.answerOffer)
	link.HandleCall(mux, methodPing, func(_ context.Context, none struct{}) (struct{}, error) { return none, nil })
	link.HandleCall(mux, methodTrial, n.answerTrial)
	link.HandleCall(mux, methodReplay, n.answerReplay)
	link.HandleCall(mux, methodTrouble, n.answerTrouble)
	link.HandleCall(mux, methodLag, n.answerLag)
	link.HandleCall(mux, methodRoom, n.answerRoom)
	link.HandleCall(mux, methodSize, n.answerSize)
	link.HandleCall(mux, methodTail, n.answerTail)
	link.HandleCall(mux, methodPage, n.answerPage)
	link.HandleCall(mux, methodInstall, n.answerInstall)
	n.registerArchiving(mux)
	n.registerSplit(mux)
	restore.Serve(mux, n.restoringMember)
	n.service.Register(mux)
	rollcall.Register(mux)
	stash.Serve(mux, n.stashDisk)
	return mux
}

func (n *node) isMember(addr string) bool {
	for i := range election.MaxMembers {
		if n.peer(i).Addr == addr {
			return true
		}
	}
	return false
}

func (n *node) answerStatus(context.Context, struct{}) (Status, error) {
	status := n.describe()
	now, _ := n.current()
	if status.Loss = n.describeLoss(now.Loss); status.Loss != nil {
		status.Unsound, status.Problem = true, status.Loss.Reason
	}
	return status, nil
}

func (n *node) describe() Status {
	status := Status{Name: n.Name, Shard: n.Shard, Zone: n.Zone, PID: os.Getpid(), State: "starting", InDoubt: n.service.Stats().InDoubt}
	n.describeYouth(&status)
	n.describeRestore(&status)
	needs := n.needs()
	// This looks at a disk, which must not happen under the lock.
	if started, _ := n.current(); started != (election.Status{}) {
		status.Restarting = needs.restart != nil || n.postgres.Outdated()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.member == nil {
		return status
	}
	status.PostgresPID, status.Problem = n.postgres.PID(), n.problem
	status.PageGuard, status.PageGuardReason = n.postgres.Guard()
	status.Term, status.State = n.status.Term, n.status.Task.String()
	status.Primary, status.CaughtUp = n.status.Serving, n.status.CaughtUp
	status.Reading = n.status.Unread
	status.LagBytes, status.LagSeconds = n.lag.Bytes, n.lag.Time.Seconds()
	if problem := lagging(n.lag); problem != "" {
		status.CaughtUp, status.Problem = false, cmp.Or(status.Problem, problem)
	}
	if n.collation != "" && status.Problem == "" && !status.Primary {
		status.Problem = "it would rebuild indexes before it served: " + n.collation
	}
	if err := cmp.Or(n.unsound, needs.any()); err != nil {
		status.Problem = err.Error()
	}
	status.Unsound = cmp.Or(n.unsound, needs.damage, needs.unusable) != nil
	if status.Isolated = n.status.Isolated; status.Isolated {
		status.Problem = cmp.Or(status.Problem, isolation(n.status).Error())
	}
	if n.full.Load() {
		status.Problem = "the disk is nearly full"
	}
	n.describeArchive(&status)
	return status
}

func isolation(status election.Status) error {
	if status.Task == election.Lead {
		return errors.New("it reaches no standby, and so answers nothing")
	}
	return errors.New("it is in touch with no primary")
}

func (n *node) answerServes(context.Context, struct{}) (none struct{}, err error) {
	switch status, _ := n.current(); {
	case status.Task != election.Lead:
		err = errors.New("it is not the primary")
	case status.Isolated:
		err = isolation(status)
	}
	return none, err
}

func (n *node) yield(ctx context.Context, to int) (none struct{}, err error) {
	if status, _ := n.current(); !status.Serving {
		return none, errors.New("the shard is between primaries")
	}
	if err := n.prepareHandover(ctx, to); err != nil {
		return none, err
	}
	n.handle(election.Yield{To: to})
	if status, _ := n.current(); status.Serving {
		return none, errors.New("the member has not caught up, or its disk is nearly full")
	}
	return none, nil
}
