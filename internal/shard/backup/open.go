package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/wal"
)

// knownTerms is how many of a shard's terms the meta nodes remember. An archive that has missed more is not continued.
const knownTerms = 16

// Memory is where a shard keeps what it knows of its archive, outside that.
type Memory interface {
	Recall(ctx context.Context) (topology.Archiving, error)
	// Remember fails once the term is over.
	Remember(ctx context.Context, known topology.Archiving) error
}

// open goes on from the archive's latest point, if there is one.
func (s *Shipper) open(ctx context.Context) error {
	s.owned.Store(nil)
	known, err := s.Memory.Recall(ctx)
	if err != nil {
		return err
	}
	identity, err := s.identify(known)
	if err != nil {
		return err
	}
	part, err := s.Dir.Prepare(s.Shard)
	if err != nil {
		return err
	}
	place, err := s.latestPlace()
	if err != nil {
		return err
	}
	// A new cluster may have been given an old one's secret, or old copies of its disks.
	if place.Timeline != 0 && !s.History.Contains(wal.Position{System: s.History.System, Timeline: place.Timeline, LSN: place.LSN}) {
		return s.Dir.Foreign()
	}
	known.Location, known.Identity = string(s.Dir), identity
	if err := s.enter(ctx, part, known); err != nil {
		return err
	}
	s.identity = identity
	s.owned.Store(&identity)
	return s.resume(part, place)
}

// identify begins an archive only for shard 0, and only at a new location. An empty one may be a bare mount point.
func (s *Shipper) identify(known topology.Archiving) (string, error) {
	if s.Shard == 0 && known.Location != string(s.Dir) {
		return s.Dir.Claim(s.Label)
	}
	identity, err := s.Dir.Identify(s.Label)
	unbegun := errors.Is(err, archive.ErrNotBegun)
	switch {
	case s.Shard != 0 && unbegun:
		return "", fmt.Errorf("%w: it is not mounted, or the primary of shard 0 has not begun one there", err)
	case s.Shard == 0 && (unbegun || err == nil && identity != known.Identity):
		return "", s.replaced()
	}
	return identity, err
}

// owns reports whether the archive is still one that this term may go on with, even if that cannot be written.
func (s *Shipper) owns() bool {
	owned := s.owned.Load()
	if owned == nil {
		return false
	}
	found, err := s.Dir.Identify(s.Label)
	return err == nil && found == *owned
}

func (s *Shipper) replaced() error {
	return fmt.Errorf("%s no longer holds the archive that was there: mount that again, or give --archive a new path", s.Dir)
}

// latestPlace returns the shard's part of the latest point, or the zero one.
func (s *Shipper) latestPlace() (archive.Place, error) {
	latest, err := s.Dir.Latest()
	if s.Shard < len(latest.Shards) {
		return latest.Shards[s.Shard], nil
	}
	if errors.Is(err, archive.ErrNoPoint) {
		err = nil
	}
	return archive.Place{}, err
}

// enter makes this term the archive's last, unless that is one which the meta nodes never heard of. They hear of it first.
func (s *Shipper) enter(ctx context.Context, part archive.Shard, known topology.Archiving) error {
	last, err := part.LastTerm()
	if err != nil {
		return err
	}
	if !s.term.Follows(last, known.Terms) {
		return s.Dir.Foreign()
	}
	// The last stays known however many terms fail to write theirs.
	terms := []string{s.term.ID}
	for _, id := range append([]string{last.ID}, known.Terms...) {
		if id != "" && len(terms) < knownTerms && !slices.Contains(terms, id) {
			terms = append(terms, id)
		}
	}
	known.Terms = terms
	if err := s.Memory.Remember(ctx, known); err != nil {
		return err
	}
	if err := part.PutTerm(s.term); errors.Is(err, fs.ErrExist) {
		return s.Dir.Foreign()
	} else if err != nil {
		s.owned.Store(&known.Identity)
		return err
	}
	// Another copy of the cluster may have entered meanwhile.
	last, err = part.LastTerm()
	if err == nil && last.ID != s.term.ID {
		err = fmt.Errorf("%s does not list term %d as its last", s.Dir, s.term.Timeline)
	}
	return err
}

// resume goes on from a place if the archive still has all that leads there, and else begins anew.
func (s *Shipper) resume(part archive.Shard, place archive.Place) error {
	if place.Base.Name == "" {
		s.begin(s.Log.Durable(), archive.Base{})
		return nil
	}
	log, err := part.Log(s.History, place.Base.Start, math.MaxUint64)
	if err != nil {
		return err
	}
	noBase := part.FindBase(place.Base)
	if archive.IsOutage(noBase) {
		return noBase
	}
	if noBase != nil || log.Missing(s.History, place.Base.Start, place.LSN) != "" {
		s.begin(s.Log.Durable(), archive.Base{})
		return nil
	}
	// A copy of an archive that was being written may end in a short file.
	if place.Base.Start/wal.SegmentSize < place.LSN/wal.SegmentSize {
		place.LSN -= wal.SegmentSize
	}
	// Earlier terms have gone on archiving while some other shard allowed no points.
	for ; ; place.LSN += wal.SegmentSize {
		if _, err := log.Read(s.History.SegmentName(place.LSN), wal.SegmentSize); archive.IsOutage(err) {
			return err
		} else if err != nil {
			break
		}
	}
	s.begin(place.LSN, place.Base)
	return nil
}
