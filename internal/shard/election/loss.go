package election

import "github.com/sluicedb/sluice/internal/wal"

// Each acknowledged commit was on two disks, so the best report has it unless two are bad.
// Where there is a sign of that, the candidate appoints nobody until the operator accepts the loss.

// Disk is what a member's state shows of its data.
type Disk byte

// A sound disk may be an old one that shows no sign of it.
const (
	SoundDisk Disk = iota
	EmptyDisk
	OutdatedDisk
	DamagedDisk
)

func (s State) disk() Disk {
	switch {
	case s.Damaged:
		return DamagedDisk
	case s.Reported && s.Position.Empty() && !s.Cleared:
		return EmptyDisk
	case s.Outdated:
		return OutdatedDisk
	}
	return SoundDisk
}

// Cause is why the best report may lack an acknowledged commit.
type Cause byte

// The causes.
const (
	NoData      Cause = iota + 1
	MissedTerm        // a later term than its timeline has served
	TwoBadDisks       // both may have had a commit that the third never got
	LacksShared       // a member knows that two disks have held more
	LacksLast         // a damaged member may have acknowledged more, and that could not be fetched
)

// Loss is why a candidate appoints nobody. The zero Loss is none.
type Loss struct {
	Cause Cause
	Disks [MaxMembers]Disk
	// Best is the index of the member that would win, and At its report.
	Best int
	At   wal.Position
}

// lossWith judges the best report of a quorum.
func (m *Member) lossWith(best vote) Loss {
	if isWaived := !m.waived.Empty() && best.Position.Compare(m.waived) >= 0; isWaived || m.lastServed == 0 {
		return Loss{}
	}
	loss := Loss{Best: best.Index, At: best.Position}
	trusted, bad, lacksShared := 0, 0, false
	for i, s := range m.states {
		if loss.Disks[i] = s.disk(); loss.Disks[i] != SoundDisk {
			bad++
		} else if s.Reported && s.Trusted {
			trusted++
		}
		lacksShared = lacksShared || best.Position.Compare(s.Shared) < 0
	}
	switch {
	case best.Position.Empty():
		loss.Cause = NoData
	case best.Position.Timeline < m.lastServed:
		loss.Cause = MissedTerm
	case bad >= 2:
		loss.Cause = TwoBadDisks
	case lacksShared && trusted < 2:
		loss.Cause = LacksShared
	case m.owesFetch(best.State):
		loss.Cause = LacksLast
	default:
		return Loss{}
	}
	return loss
}

func (a AcceptLoss) apply(m *Member) {
	if m.loss.Cause != 0 && m.loss == Loss(a) {
		m.waived = a.At
	}
}
