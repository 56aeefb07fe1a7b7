package restore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/outcome"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// stopTime is allowed for the last checkpoint. Without it the next start only takes longer.
const stopTime = 10 * time.Minute

// primary is a promoted PostgreSQL that no client and no other member uses.
type primary struct {
	timeline  uint64
	db        *pgxpool.Pool
	outcomes  *outcome.Store
	watermark uint32
}

// asPrimary is work on the promoted server, which starts anew after a failure.
func (m *Member) asPrimary(ctx context.Context, step func(*primary) error) error {
	return m.work(ctx, func() error { return m.onPromoted(step) })
}

// untilRenewed is asPrimary for a step that a renewed member has behind it.
func (m *Member) untilRenewed(ctx context.Context, step func(*primary) error) error {
	return m.work(ctx, func() error {
		if m.stage() == Renewed {
			return nil
		}
		return m.onPromoted(step)
	})
}

func (m *Member) onPromoted(step func(*primary) error) (err error) {
	if m.stage() < Replayed {
		return errNotReady
	}
	if m.promoted == nil {
		err = m.promote()
	}
	if err == nil {
		err = step(m.promoted)
	}
	if err == nil && m.server.Condemned() { // its answer may rest on that
		err = m.server.Damage()
	}
	if err != nil {
		err = m.server.Explain(m.ctx, err)
		m.demote(0)
	}
	return m.startOverIfDamaged(err)
}

func (m *Member) promote() error {
	if mark := m.currentMark(); mark.Stage == Promoted && mark.Renewal.Nonce != "" { // it has a part of another's WAL
		return m.startOver(errNotReady)
	}
	if err := m.reach(Promoted); err != nil {
		return err
	}
	at, err := m.server.ReplayAll(m.ctx)
	if err != nil {
		return err
	}
	if at.Timeline < m.plan.Place.Timeline || at.LSN < m.plan.Place.LSN {
		return fmt.Errorf("%w: its WAL now ends at %s, before the point", postgres.ErrDamaged, at)
	}
	p := &primary{timeline: at.Timeline + 1}
	m.promoted = p
	ctx, cancel := m.server.Watch(m.ctx)
	defer cancel(nil)
	if _, err := m.server.Promote(ctx, at, p.timeline); err != nil {
		return err
	}
	crashpoint.Reach("restore-promoted")
	config, err := pgxpool.ParseConfig("host=127.0.0.1 port=5432 sslmode=disable user=postgres dbname=sluice target_session_attrs=any pool_max_conns=1")
	if err != nil {
		return err
	}
	config.ConnConfig.RuntimeParams = postgres.OwnSettings()
	config.ConnConfig.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return m.server.Dial(ctx) }
	if p.db, err = pgxpool.NewWithConfig(m.ctx, config); err != nil {
		return err
	}
	p.outcomes, p.watermark, err = outcome.Open(m.ctx, p.db)
	return err
}

// demote stops a promoted server.
func (m *Member) demote(patience time.Duration) {
	if m.promoted == nil {
		return
	}
	if m.promoted.db != nil {
		m.promoted.db.Close()
	}
	m.promoted = nil
	m.server.Stop(patience)
}

func (p *primary) preparedNames(ctx context.Context) ([]string, error) {
	rows, _ := p.db.Query(ctx, "SELECT gid FROM pg_prepared_xacts")
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func (m *Member) listPrepared(ctx context.Context, _ struct{}) (list []Prepared, err error) {
	err = m.untilRenewed(ctx, func(p *primary) error {
		names, err := p.preparedNames(m.ctx)
		for _, name := range names {
			gid, err := commit.ParseGID(name)
			if err != nil {
				return err
			}
			list = append(list, Prepared{Name: name, Attempt: gid.Attempt, Home: int(gid.Home), MayBeUnvoted: gid.Attempt.Issued < p.watermark})
		}
		return err
	})
	return list, err
}

// judge says which of the transactions this shard, as their home, had committed at the point.
func (m *Member) judge(ctx context.Context, list []Prepared) ([]Prepared, error) {
	return list, m.asPrimary(ctx, func(p *primary) error {
		for i, t := range list {
			row, err := p.outcomes.Read(t.Attempt.ID)
			if neverVoted := errors.Is(err, commit.ErrExpired) && t.MayBeUnvoted; err != nil && !neverVoted {
				return fmt.Errorf("the outcome of %s cannot be told at this point, so choose another: %w", t.Attempt, err)
			}
			list[i].Committed = row != nil && !row.Fence && row.N == t.Attempt.N
		}
		return nil
	})
}

func (m *Member) finish(ctx context.Context, list []Prepared) (none struct{}, err error) {
	return none, m.untilRenewed(ctx, func(p *primary) error {
		for _, t := range list {
			verb := "ROLLBACK"
			if t.Committed {
				verb = "COMMIT"
			}
			if _, err := p.db.Exec(m.ctx, verb+" PREPARED "+sqltext.Literal(t.Name)); err != nil {
				return err
			}
			crashpoint.Reach("restore-finished-one")
		}
		return nil
	})
}

// renew makes the shard the new cluster's, and leaves it a fenced standby.
func (m *Member) renew(ctx context.Context, _ struct{}) (source Source, err error) {
	err = m.untilRenewed(ctx, func(p *primary) error {
		// Its directory may have been replaced since it was asked.
		if names, err := p.preparedNames(m.ctx); err != nil {
			return err
		} else if len(names) > 0 {
			return errNotReady
		}
		if err := m.adopt(p); err != nil {
			return err
		}
		crashpoint.Reach("restore-renewed")
		m.demote(stopTime)
		return m.setMark(Mark{ID: m.plan.ID, Stage: Renewed, Renewal: topology.Renewal{Timeline: p.timeline, Nonce: rand.Text()}})
	})
	if err != nil {
		return source, err
	}
	err = m.work(ctx, func() (err error) {
		source, err = m.vouch()
		return m.startOverIfDamaged(err)
	})
	return source, err
}

// vouch reads all files. That cannot be done sooner, since a prepared transaction may have locked a catalog.
func (m *Member) vouch() (source Source, err error) {
	if m.stage() != Renewed { // another command has had it promoted again
		return source, errNotReady
	}
	source.Renewal = m.currentMark().Renewal
	if source.End, err = m.server.ReplayAll(m.ctx); err != nil {
		return source, err
	} else if source.End.Timeline != source.Renewal.Timeline {
		return source, fmt.Errorf("%w: its WAL now ends at %s, before its renewal", postgres.ErrDamaged, source.End)
	}
	if err = m.server.Vouch(m.ctx); err == nil {
		source.History, err = m.server.History(source.End)
	}
	return source, err
}

// adopt has every id of the old cluster expire, and sets the passwords that follow from the secret.
func (m *Member) adopt(p *primary) error {
	if err := p.outcomes.SetWatermark(uint32(m.plan.Clock / time.Second)); err != nil {
		return err
	}
	// The default role may have been renamed. Then it keeps its password, as other roles do.
	rows, _ := p.db.Query(m.ctx, `SELECT format('ALTER ROLE %I PASSWORD %L', rolname, password)
		FROM pg_authid JOIN (VALUES ('sluice', $1), ('postgres', $2)) new (rolname, password) USING (rolname)`,
		m.server.Secret.Password("sluice"), m.server.Secret.Password("replication"))
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	// Their consumers may have had transactions that this cluster lacks. Earlier releases have no such table.
	statements = append(statements, "DO 'BEGIN UPDATE sluice.feed_slots SET lost = true, held_until = 0; EXCEPTION WHEN undefined_table THEN END'")
	_, err = p.db.Exec(m.ctx, strings.Join(statements, ";"))
	return err
}
