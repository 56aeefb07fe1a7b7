package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

// cleanStop is how long a standby may take to shut down when something depends on its doing so cleanly.
const cleanStop = 10 * time.Minute

// Fence leaves PostgreSQL running as a standby that receives nothing and has
// replayed all the WAL it holds, and returns its position. Without data, it
// returns the zero position. After an error PostgreSQL is stopped.
func (s *Server) Fence(ctx context.Context) (wal.Position, error) {
	s.endRelay()
	at, err := s.fence(ctx)
	if p := s.running.Load(); err == nil && p != nil {
		if p.startScrub(ctx, p); s.condemned.Load() {
			err = s.Damage()
		}
	}
	if err != nil && ctx.Err() == nil {
		err = s.Explain(ctx, err)
		s.Stop(0)
	}
	if NeedsCopy(err) {
		s.floor.Share(s.sharedOnDisk())
		s.findLastCommit(ctx)
	} else {
		s.offered.Store(nil)
	}
	return at, err
}

func (s *Server) fence(ctx context.Context) (wal.Position, error) {
	if sign, err := s.root.ReadFile(hollowMark); err == nil {
		return wal.Position{}, fmt.Errorf("%w: %s", ErrDamaged, sign)
	}
	if s.condemned.Load() {
		return wal.Position{}, s.Damage()
	}
	if p := s.running.Load(); p != nil && p.retired.Load() {
		s.Stop(cleanStop)
	}
	p := s.running.Load()
	if p != nil && (p.promoted || s.detach(ctx, p) != nil) {
		if ctx.Err() != nil {
			return wal.Position{}, ctx.Err()
		}
		s.Stop(0)
		p = nil
	}
	if p == nil {
		// A member without data must not report either, or it could be chosen to found the shard.
		if _, err := s.prove(ctx); err != nil {
			return wal.Position{}, err
		}
		if err := s.tidy(); err != nil || !s.exists(dataDir) {
			return wal.Position{}, err
		}
		if err := s.recover(ctx); err != nil {
			return wal.Position{}, err
		}
	}
	at, err := s.position(ctx)
	if err != nil {
		return at, err
	}
	if err := s.checkHistory(at.Timeline); err != nil {
		return at, err
	}
	if err := s.checkReplay(ctx); err != nil {
		return at, err
	}
	files, err := s.listWAL()
	if err != nil {
		return at, err
	}
	if files.newest > at.Timeline {
		s.Stop(cleanStop)
		if err := s.forget(files, at.Timeline); err != nil {
			return at, err
		}
		return s.fence(ctx)
	}
	if err := s.checkOwed(at); err != nil {
		return at, err
	}
	if s.search.tracker.Replayed(at.LSN); s.led {
		_ = s.search.tracker.CatchUp() // which inspects what it had not sent
	}
	if err := s.checkPages(ctx, at); err != nil {
		return at, err
	}
	return at, cmp.Or(s.dropTornRecord(ctx, at), s.fillHistory(at, at.Timeline))
}

// reload gives a running standby new settings. Recovery has the signal before the call returns.
func (s *Server) reload(ctx context.Context, p *process, settings map[string]string) error {
	if err := s.configure(p.limits, settings); err != nil {
		return err
	}
	if err := p.Signal(syscall.SIGHUP); err != nil {
		return p.log.exitReason()
	}
	p.wakeRecovery()
	return p.log.mark(ctx)
}

func (p *process) wakeRecovery() {
	if state, _ := p.log.current(); state.startupPID > 0 && p.alive() {
		_ = syscall.Kill(state.startupPID, syscall.SIGHUP)
	}
}

// detach takes a standby's upstream away. Recovery's first wait after the
// reload shows that the receiver has gone for good, but may come before it has
// read what the receiver wrote last. The second follows a pass over all of it.
func (s *Server) detach(ctx context.Context, p *process) error {
	ctx, cancel := p.watch(ctx)
	defer cancel(nil)
	go func() {
		for alarm.Sleep(ctx, 100*time.Millisecond) {
			if p.partFrozen() {
				cancel(errFrozen)
			}
		}
	}()
	if err := s.reload(ctx, p, nil); err != nil {
		return err
	}
	for waits := 1; waits <= 2; waits++ {
		p.wakeRecovery()
		state, err := p.log.await(ctx, func(state progress) bool { return state.waits >= waits || state.paused })
		if err != nil || state.paused {
			return cmp.Or(err, state.pause())
		}
	}
	return nil
}

// start launches a stopped server as a standby.
func (s *Server) start(ctx context.Context, settings map[string]string) (*process, error) {
	if err := s.endLeftovers(ctx); err != nil {
		return nil, err
	}
	programs, err := s.prove(ctx)
	if err != nil {
		return nil, err
	}
	c, err := s.readControl(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.openSearch(ctx, c); err != nil {
		return nil, err
	}
	if err := s.noteLed(c); err != nil {
		return nil, err
	}
	if err := s.forgetPromotion(c); err != nil {
		return nil, err
	}
	if err := s.dropFutureStates(ctx, c); err != nil {
		return nil, err
	}
	if err := s.dropUnfinishedStates(c); err != nil {
		return nil, err
	}
	if err := s.syncMaps(c); err != nil {
		return nil, err
	}
	if err := s.mendTornPages(ctx, c); err != nil {
		return nil, err
	}
	limits := c.limits(s.base())
	err = errors.Join(
		s.write(dataDir+"/standby.signal", "", false),
		s.configure(limits, settings),
		s.writeAccess(),
		s.write(dataDir+"/postgresql.auto.conf", "", false),
		s.root.RemoveAll(runDir+"/.s.PGSQL."+s.port+".lock"),
		s.dropSlotFiles(),
	)
	if err != nil {
		return nil, err
	}
	if err := s.search.prepare(ctx, c); err != nil {
		return nil, err
	}
	p, err := s.launch(programs, s.search, limits)
	if err != nil {
		return nil, err
	}
	p.hasChecksums = c.hasChecksums()
	go s.search.run(p)
	go s.search.limitSlots(p)
	go s.keepWrittenMark(p.lifetime(), p)
	go p.hurryShutdown()
	go s.writeBack(p.lifetime(), p)
	return p, nil
}

const slotDir = dataDir + "/pg_replslot"

// dropSlotFiles removes the slots of an earlier term, which would hold WAL back and admit its standbys.
// The tracker's stays, since a long replay may pass a restartpoint before it can be followed. So does the laggards'.
func (s *Server) dropSlotFiles() error {
	entries, err := s.list(slotDir)
	for _, entry := range entries {
		if entry.Name() != trackerSlot && entry.Name() != laggardSlot {
			err = errors.Join(err, s.root.RemoveAll(slotDir+"/"+entry.Name()))
		}
	}
	return err
}

// recover starts a stopped server with no upstream, and waits until it has replayed all its WAL.
func (s *Server) recover(ctx context.Context) error {
	if name := s.lostPart(); name != "" {
		return fmt.Errorf("%w: it lacks %s", ErrDamaged, name)
	}
	files, err := s.listWAL()
	if err = cmp.Or(err, s.forget(files, files.written)); err != nil {
		return err
	}
	p, err := s.start(ctx, nil)
	if err != nil {
		return err
	}
	watched, cancel := p.watch(ctx)
	defer cancel(nil)
	state, err := p.log.await(watched, func(state progress) bool { return state.waits > 0 || state.paused })
	if err != nil || state.paused || state.consistent {
		return cmp.Or(err, state.pause())
	}
	s.Stop(0)
	// A crash can leave a new timeline's first segment shorter than the old
	// one's that it hides. If the files need nothing of that timeline, drop it.
	c, err := s.readControl(ctx)
	if err != nil {
		return err
	}
	needed, err := c.recovered()
	if err != nil || needed.Empty() || needed.Timeline >= files.written {
		return fmt.Errorf("%w: its WAL ends before its files are consistent", ErrDamaged)
	}
	if files, err = s.listWAL(); err != nil {
		return err
	}
	if err := s.forget(files, files.written-1); err != nil {
		return err
	}
	return s.recover(ctx)
}

// position returns where a fenced standby stands.
func (s *Server) position(ctx context.Context) (wal.Position, error) {
	p := s.running.Load()
	watched, cancel := p.watch(ctx)
	defer cancel(nil)
	const waitsUntilOpen = 20
	state, err := p.log.await(watched, func(state progress) bool { return state.readable || state.waits > waitsUntilOpen })
	if err != nil {
		return wal.Position{}, err
	}
	// A standby takes no connections while its log ends within a transaction that had over 64 subtransactions at the last checkpoint.
	if state.readable {
		login, cancel := context.WithCancel(watched)
		defer cancel()
		go func(files *search) {
			files.awaitBarred(login)
			cancel()
		}(s.search)
		if at, err := s.askPosition(login); err == nil || watched.Err() != nil || login.Err() == nil {
			return at, err
		}
	}
	return s.positionBlind(ctx, p)
}

func (s *Server) askPosition(ctx context.Context) (wal.Position, error) {
	conn, err := s.connect(ctx, "database")
	if err != nil {
		return wal.Position{}, err
	}
	defer conn.Close(ctx)
	system, err := query(ctx, conn, "IDENTIFY_SYSTEM")
	if err != nil {
		return wal.Position{}, err
	}
	replayed, err := query(ctx, conn, "SELECT pg_last_wal_replay_lsn()")
	if err != nil {
		return wal.Position{}, err
	}
	return parsePosition(system[0], system[1], replayed[0])
}

func (s *Server) positionBlind(ctx context.Context, p *process) (wal.Position, error) {
	// A server that began with crash recovery may have stopped recording its position in the control file.
	s.Stop(cleanStop)
	if err := s.recover(ctx); err != nil {
		return wal.Position{}, err
	}
	at, err := s.settle(ctx)
	if err != nil {
		return at, err
	}
	if err := s.recover(ctx); err != nil {
		return at, err
	}
	// Only the first inventory shows what replay has made anew. The next checkup that can log in goes by it.
	restarted := s.running.Load()
	restarted.inventory.Store(p.inventory.Load())
	restarted.checked = true
	return at, nil
}

// settle stops a fenced standby so that its control file holds its exact
// position, which only a clean shutdown that finds no new checkpoint writes there.
func (s *Server) settle(ctx context.Context) (wal.Position, error) {
	for {
		before, err := s.readControl(ctx)
		if err != nil {
			return wal.Position{}, err
		}
		s.Stop(cleanStop)
		after, err := s.readControl(ctx)
		if err != nil {
			return wal.Position{}, err
		}
		if !after.stoppedAsStandby() {
			return wal.Position{}, fmt.Errorf("PostgreSQL did not shut down cleanly: it is %s", after["Database cluster state"])
		}
		if after.checkpoint() == before.checkpoint() {
			return after.recovered()
		}
		if err := s.recover(ctx); err != nil {
			return wal.Position{}, err
		}
	}
}
