package postgres

import (
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"syscall"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/shard/guard"
)

// GuardState says whether PostgreSQL's reads are checked.
type GuardState string

const (
	// GuardOn means that they are.
	GuardOn GuardState = "on"
	// GuardOff means that the operator does not want that.
	GuardOff GuardState = "off"
	// GuardRefused means that this machine does not allow it, so the member does not serve.
	GuardRefused GuardState = "refused"
)

// Guard also returns the reason for a refusal.
func (s *soundness) Guard() (_ GuardState, reason string) {
	switch refusal := s.guardRefusal.Load(); {
	case !s.Guarded:
		return GuardOff, ""
	case refusal != nil:
		return GuardRefused, *refusal
	}
	return GuardOn, ""
}

// Stops is the guard's, or zero without one.
func (s *soundness) Stops(pid int) guard.Stops {
	if p := s.running.Load(); p != nil && p.guard != nil {
		return p.guard.Stops(pid)
	}
	return guard.Stops{}
}

func (s *soundness) noteGuardRefusal(err error) { s.guardRefusal.Store(new(err.Error())) }

func unguardedError(reason string) error {
	return fmt.Errorf("%w without the page guard (%s): to run it unguarded, start it with --no-page-guard", ErrUnusable, reason)
}

// startGuarded starts the postmaster. The goroutine must never unlock its thread.
func (s *soundness) startGuarded(p *process, cmd *exec.Cmd) (err error) {
	if state, reason := s.Guard(); state == GuardOff {
		return cmd.Start()
	} else if state == GuardRefused {
		return unguardedError(reason)
	}
	p.guard, err = guard.Start(guard.Config{
		Bounds: p.tracker, Quick: p.tracker.Quick(), Covers: bounds.Covers, DataDir: dataDir, Alone: !s.Replicated, AsOwner: s.asOwner, Pulse: alarm.Pulse,
		Fail: func(err error) { s.guardFailed(p, err) },
	})
	if errors.Is(err, guard.ErrRefused) {
		s.noteGuardRefusal(err)
		return unguardedError(err.Error())
	} else if err != nil {
		return err
	}
	cmd.ExtraFiles = append(cmd.ExtraFiles, p.guard.Keepsake())
	if err = cmd.Start(); err != nil {
		p.guard.Close()
	}
	return err
}

// guardFailed ends PostgreSQL as a crash would, since one of its processes waits for good.
func (s *soundness) guardFailed(p *process, err error) {
	switch damage, isDamage := errors.AsType[guard.Damage](err); {
	case isDamage:
		slog.Warn("stopping PostgreSQL, which was about to use a damaged file", "reason", s.condemn(string(damage)))
	case errors.As(err, new(guard.Unreadable)):
		p.log.noteDamage(err.Error())
	case errors.Is(err, guard.ErrRefused):
		s.noteGuardRefusal(err) // for the next start
	default:
		slog.Warn("stopping PostgreSQL, since its reads cannot be checked", "reason", err)
	}
	p.guardFailure.Store(&err)
	<-p.started
	_ = p.Signal(syscall.SIGQUIT)
}

// exitReason says why the postmaster has gone.
func (p *process) exitReason() error {
	switch failure := p.guardFailure.Load(); {
	case failure == nil:
		return p.log.exitReason()
	case errors.As(*failure, new(guard.Damage)), errors.As(*failure, new(guard.Unreadable)):
		return fmt.Errorf("%w: %w", ErrDamaged, *failure)
	case errors.Is(*failure, guard.ErrRefused):
		return unguardedError((*failure).Error())
	default:
		return fmt.Errorf("the page guard has stopped PostgreSQL: %w", *failure)
	}
}
