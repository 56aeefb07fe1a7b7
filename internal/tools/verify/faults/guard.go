package faults

import (
	"context"
	"errors"
	"syscall"

	"github.com/sluicedb/sluice/internal/tools/local"
)

// A member's page guard runs in its node's process. These faults let either outlive the other side of a read.

// pauseGuard freezes a node while its PostgreSQL reads on. Half the time PostgreSQL dies before the node wakes.
func pauseGuard(ctx context.Context, j *Injector) error {
	n := j.pick(isMember)
	err := j.Cluster.Signal(n.Name, syscall.SIGSTOP)
	j.hold(ctx, 100, 3000)
	if j.Rand.IntN(2) == 0 {
		err = errors.Join(err, j.Cluster.SignalPostgres(syscall.SIGKILL, n.Name))
	}
	return errors.Join(err, j.Cluster.Signal(n.Name, syscall.SIGCONT))
}

// killGuard kills a node once its backends wait for it. The postmaster dies too, or it would end them at once.
func killGuard(ctx context.Context, j *Injector) error {
	n := j.pick(isMember)
	j.stopped[n.Name] = true
	err := j.Cluster.Signal(n.Name, syscall.SIGSTOP)
	j.hold(ctx, 10, 200)
	defer j.hold(ctx, 100, 2000)
	return errors.Join(err, local.Signal(syscall.SIGKILL, n.PostgresPID, j.Cluster.PID(n.Name)))
}
