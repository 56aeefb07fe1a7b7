package shard

import (
	"context"

	"github.com/sluicedb/sluice/internal/link"
)

const (
	methodStatus = "member.status"
	methodSwitch = "member.switch"
)

// Status is what a shard node says of itself.
type Status struct {
	Name  string `json:"name"`
	Shard int    `json:"shard"`
	PID   int    `json:"pid"`
	// PostgresPID is the postmaster's, or 0 while PostgreSQL is not running.
	PostgresPID int `json:"postgres_pid"`
	// Term is the highest term that the member knows of.
	Term uint64 `json:"term"`
	// State says in a word what the member is doing, for people to read.
	State string `json:"state"`
	// Primary means that the member serves the shard.
	Primary bool `json:"primary"`
	// CaughtUp means that the member counts toward an election.
	CaughtUp bool `json:"caught_up"`
	// InDoubt counts the transactions that have been prepared for over a second.
	InDoubt int `json:"in_doubt"`
	// Problem is the last failure that the member has not yet got over.
	Problem string `json:"problem,omitempty"`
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
