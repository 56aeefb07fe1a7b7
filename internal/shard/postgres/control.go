package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/wal"
)

const controlFile = dataDir + "/global/pg_control"

// control is the control file, as pg_controldata labels it.
type control map[string]string

func (s *storage) readControl(ctx context.Context) (control, error) {
	out, err := s.run(ctx, "pg_controldata", "-D", inherited+dataDir)
	if err != nil {
		if strings.Contains(err.Error(), "pg_control\"") && !hardship.MatchString(err.Error()) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return nil, err
	}
	if strings.Contains(out, "CRC checksum does not match") {
		return nil, fmt.Errorf("%w: the control file's checksum is wrong", ErrDamaged)
	}
	c := control{}
	for line := range strings.Lines(out) {
		label, value, _ := strings.Cut(line, ":")
		c[label] = strings.TrimSpace(value)
	}
	return c, nil
}

func (c control) checkpoint() string { return c["Latest checkpoint location"] }

func (c control) hasChecksums() bool { return c["Data page checksum version"] != "0" }

// ledLast reports whether the files are those of a primary that has not shut down.
func (c control) ledLast() bool {
	state := c["Database cluster state"]
	return state == "in production" || state == "shutting down"
}

func (c control) stoppedAsStandby() bool {
	return c["Database cluster state"] == "shut down in recovery"
}

// recovered returns the position that recovery must reach for the files to be consistent.
func (c control) recovered() (wal.Position, error) {
	return parsePosition(c["Database system identifier"], c["Min recovery ending loc's timeline"], c["Minimum recovery ending location"])
}

func parsePosition(system, timeline, lsn string) (wal.Position, error) {
	var p wal.Position
	var errs [3]error
	p.System, errs[0] = strconv.ParseUint(system, 10, 64)
	p.Timeline, errs[1] = strconv.ParseUint(timeline, 10, 32)
	p.LSN, errs[2] = wal.ParseLSN(lsn)
	return p, errors.Join(errs[:]...)
}

// limits returns the settings that a standby needs raised, because its last primary had them higher.
func (c control) limits(settings map[string]string) map[string]string {
	raised := map[string]string{}
	for name, label := range map[string]string{
		"max_connections":           "max_connections setting",
		"max_worker_processes":      "max_worker_processes setting",
		"max_locks_per_transaction": "max_locks_per_xact setting",
	} {
		needed, _ := strconv.Atoi(c[label])
		if wanted, _ := strconv.Atoi(settings[name]); needed > wanted {
			raised[name] = c[label]
		}
	}
	return raised
}
