package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// soundness looks for damage to the files, mends what it can, and condemns them for the rest.
// It cannot promote a server, follow another or replace the data.
type soundness struct {
	supervisor
	// condemned stands in for the hollowMark, which a bad disk may not take.
	condemned atomic.Bool
	// guardRefusal is why this machine allows no guard.
	guardRefusal atomic.Pointer[string]
	// scrubbed means that some process has had a scrub.
	scrubbed bool
	// mended means that it has looked for torn pages.
	mended bool
	// search is the latest, until it is closed.
	search *search
	// vouching counts the copies that wait for a look at the files. Their slots are idle meanwhile, and must stay.
	vouching atomic.Int64
	// offered is LastCommit, or nil until findLastCommit has looked at this data.
	offered atomic.Pointer[wal.Position]
	owed
	tail
}

// entry is one message of PostgreSQL's log.
type entry struct {
	pid          int
	source, text string
	code         string // the SQLSTATE
}

// fileCodes are PostgreSQL's for a file that is missing, unreadable, closed to it, of the wrong kind or corrupt.
var fileCodes = []string{"58P01", "58030", "42501", "42809", "XX001", "XX002"}

var (
	// storageSources are where PostgreSQL reads its data's own files. A client can raise any code and text, but not from there.
	storageSources = []string{"md.c", "bufmgr.c", "bufpage.c", "slru.c", "relmapper.c", "nbtpage.c", "hashutil.c", "gistutil.c", "basebackup.c", "miscinit.c", "twophase.c"}
	// elsewhere matches where it reads files that a new copy would not replace.
	elsewhere = regexp.MustCompile(`, (dfmgr|pqcomm|hba|dsm_impl|pg_shmem|sysv_shmem|guc|guc-file)\.c:`)
	// lostDatabase matches the failures to open a database that have other codes. No client can raise their severity.
	lostDatabase = regexp.MustCompile(`^(FATAL:  "base/\d+" is not a valid data directory|PANIC:  could not open critical system index)`)
	// failedRecovery matches the errors with no such code that a server dies of because of its files.
	failedRecovery = regexp.MustCompile(`^startup: |control file|not a valid data directory|incompatible with server`)
	// beyondEnd matches a read behind a file's end. Through faults of PostgreSQL's, an index can lead there on every member alike.
	// Nothing leads behind a map's end but a cut, so those are left out.
	beyondEnd = regexp.MustCompile(`could not read blocks? \d+(?:\.\.\d+)? in file "([^"]*\d)": read only 0 of`)
	// hardship matches those among them that lie in the machine or the settings.
	hardship = regexp.MustCompile(`No space left|quota exceeded|memory|Too many open|Read-only|insufficient parameter|postmaster exit`)
)

// lacksResources goes by the code, since the text of a short write names no cause.
func (e entry) lacksResources() bool { return strings.HasPrefix(e.code, "53") }

// starvation is an exit for a cause that lies in the machine or the settings.
type starvation struct{ error }

// IsHardship reports whether a failure has such a cause, which a new copy would not remove.
func IsHardship(err error) bool {
	_, starved := errors.AsType[starvation](err)
	return starved || errors.Is(err, errPaused) || damage.IsHardship(err) || hardship.MatchString(err.Error())
}

// noteStarved takes a detail of the last entry that names such a cause. Not all of them have a code.
func (r *logReader) noteStarved() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress.starved = r.progress.starved || r.progress.fatal == r.last.source+": "+r.last.text
}

// showsDamage reports whether an entry that was raised at location is of a fault in this member's files alone.
func (e entry) showsDamage(location string) bool {
	_, place, _ := strings.Cut(location, ", ")
	file, _, _ := strings.Cut(place, ":")
	switch {
	case lostDatabase.MatchString(e.text), isBadMap(file, e.text):
		return true
	case !slices.Contains(fileCodes, e.code) || strings.HasPrefix(e.text, "LOG:") || strings.Contains(e.text, "Read-only"):
		return false
	case e.source == "postmaster" || e.source == "startup" || e.source == "checkpointer":
		return !elsewhere.MatchString(location) && !strings.HasPrefix(e.text, "WARNING:")
	}
	return IsDamage(e.code, file, e.text)
}

// isBadMap recognises a pg_filenode.map that fails its checks, for which PostgreSQL has no code.
func isBadMap(source, message string) bool {
	return source == "relmapper.c" && strings.Contains(message, `relation mapping file "`)
}

// IsDamage reports whether a backend's error, raised in the given source file, is of a fault in the data's files.
func IsDamage(code, source, message string) bool {
	const insufficientPrivilege = "42501" // also a role's lack of rights
	return isBadMap(source, message) || slices.Contains(fileCodes, code) && slices.Contains(storageSources, source) && !beyondEnd.MatchString(message) &&
		(code != insufficientPrivilege || strings.HasSuffix(message, "Permission denied"))
}

// ShowsCut reports whether a backend's error is of a read behind a file's end where the WAL has put a page. It notes that damage.
func (s *soundness) ShowsCut(_ context.Context, source, message string) bool {
	match, p := beyondEnd.FindStringSubmatch(message), s.running.Load()
	if source != "md.c" || match == nil || p == nil {
		return false
	}
	if !p.tracker.IsCut(match[1]) {
		return false
	}
	p.log.noteDamage(message)
	return true
}

// Damage returns the first sign that the data directory is damaged, from then until it is replaced.
func (s *supervisor) Damage() error {
	if p := s.running.Load(); p != nil {
		if state, _ := p.log.current(); state.damage != "" {
			s.damage.CompareAndSwap(nil, &state.damage)
		}
	}
	if sign := s.damage.Load(); sign != nil {
		return fmt.Errorf("%w: %s", ErrDamaged, *sign)
	}
	return nil
}

// Condemned reports whether the damage is this disk's own: it has lost what it once held, which no copy can have brought.
func (s *soundness) Condemned() bool { return s.condemned.Load() }

// condemn takes the member out of service and of all elections, until its data is replaced. It returns the damage.
func (s *soundness) condemn(sign string) error {
	return errors.Join(fmt.Errorf("%w: %s", ErrDamaged, sign), s.markCondemned(sign))
}

func (s *soundness) markCondemned(sign string) error {
	s.damage.CompareAndSwap(nil, &sign)
	s.condemned.Store(true)
	if p := s.running.Load(); p != nil {
		select {
		case p.condemned <- fmt.Errorf("%w: %s", ErrDamaged, sign):
		default:
		}
	}
	return s.write(hollowMark, sign, true)
}

// Explain adds to a failure the damage that PostgreSQL has just logged, if any.
func (s *soundness) Explain(ctx context.Context, failure error) error {
	if p := s.running.Load(); p != nil {
		_ = p.log.mark(ctx) // if the log has ended, all of it has been read
	}
	if damage := s.Damage(); damage != nil && !errors.Is(failure, ErrDamaged) {
		return fmt.Errorf("%w, after %w", failure, damage)
	}
	return failure
}

func (r *logReader) noteDamage(sign string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress.damage = cmp.Or(r.progress.damage, sign)
}

// parts must exist even when they are empty. PostgreSQL misses some only long after it has started.
var parts = []string{
	"PG_VERSION", "base", "global/pg_control", "pg_commit_ts", "pg_dynshmem", "pg_logical/mappings", "pg_logical/snapshots",
	"pg_multixact/members", "pg_multixact/offsets", "pg_notify", "pg_replslot", "pg_serial", "pg_snapshots", "pg_stat",
	"pg_subtrans", "pg_tblspc", "pg_twophase", "pg_wal", "pg_xact",
}

// lostPart names one that the data directory lacks, if there is one.
func (s *soundness) lostPart() string {
	for _, name := range parts {
		if !s.exists(dataDir + "/" + name) {
			return name
		}
	}
	return ""
}
