package beat

import (
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/timestamp"
)

const ms = time.Millisecond

func witness(node string, serial uint64) *Answer {
	return &Answer{Serial: serial, Node: node, Informed: true, Promised: 2}
}

func holder(members string, serial uint64) *Answer {
	a := witness("a", serial)
	a.Members, a.Epoch, a.Beat = members, 2, timestamp.Beat{Tick: 100 + serial}
	return a
}

func TestABeatNeedsAMajorityOfTheHoldersMembers(t *testing.T) {
	for name, c := range map[string]struct {
		members   string
		witnesses []*Answer
		confirms  bool
	}{
		"alone":               {"a", nil, true},
		"one of three":        {"a,b,c", nil, false},
		"two of three":        {"a,b,c", []*Answer{witness("c", 1)}, true},
		"the holder twice":    {"a,b,c", []*Answer{witness("a", 1)}, false},
		"a stranger":          {"a,b,c", []*Answer{witness("d", 1)}, false},
		"a removed holder":    {"b,c,d", []*Answer{witness("b", 1)}, false},
		"an earlier question": {"a,b,c", []*Answer{witness("b", 0)}, false},
		"a later promise":     {"a,b,c", []*Answer{{Serial: 1, Node: "b", Informed: true, Promised: 3}}, false},
		"an uninformed node":  {"a,b,c", []*Answer{{Serial: 1, Node: "b"}}, false},
		"two of four":         {"a,b,c,d", []*Answer{witness("b", 1)}, false},
		"a witness twice":     {"a,b,c,d,e", []*Answer{witness("b", 1), witness("b", 1)}, false},
		"three of five":       {"a,b,c,d,e", []*Answer{witness("b", 1), witness("e", 1)}, true},
	} {
		var a Asker
		a.Want(false)
		a.Poll(time.Second, 0)
		for _, answer := range append(c.witnesses, holder(c.members, 1)) {
			a.Hear(time.Second, answer)
		}
		if confirmed := a.Confirmed() == 1; confirmed != c.confirms {
			t.Errorf("%s: confirmed is %v", name, confirmed)
		}
	}
}

// warm returns an Asker that has had one beat at 1 s, from a and c.
func warm() *Asker {
	a := new(Asker)
	a.Want(false)
	a.Poll(time.Second, 0)
	for _, answer := range []*Answer{witness("c", 1), witness("b", 1), holder("a,b,c", 1)} {
		a.Hear(time.Second, answer)
	}
	return a
}

func TestASilentWitnessIsPassedOverBeforeShardsAreAsked(t *testing.T) {
	a := warm()
	a.Want(false)
	if m := a.Poll(time.Second, 0); m.Question.Serial != 2 || m.Everyone || !slices.Equal(a.Quorum(), []string{"a", "c"}) {
		t.Fatalf("%+v goes to %v", m, a.Quorum())
	}
	for _, want := range []struct {
		after time.Duration
		Move
	}{{5 * ms, Move{Question: Question{Serial: 2}, Everyone: true}}, {20 * ms, Move{Late: 2}}, {105 * ms, Move{Question: Question{Serial: 2}, Everyone: true}}} {
		at, _ := a.Deadline(0)
		if m := a.Poll(at, 0); at != time.Second+want.after || m != want.Move {
			t.Errorf("%+v at %v, want %+v", m, at, want)
		}
	}
	a.Hear(2*time.Second, holder("a,b,c", 2))
	a.Hear(2*time.Second, witness("b", 2))
	if _, due := a.Deadline(0); due || !slices.Equal(a.Quorum(), []string{"a", "b"}) {
		t.Errorf("due %v, with the quorum %v", due, a.Quorum())
	}
}

func TestBeatsKeepTheLargerOfBothGaps(t *testing.T) {
	for _, own := range []time.Duration{ms, 3 * ms} {
		a := warm()
		a.latest.Gap = 2 * ms
		a.Want(false)
		at, _ := a.Deadline(own)
		if early := a.Poll(at-1, own); at != time.Second+max(own, 2*ms) || early != (Move{}) || a.Poll(at, own).Question.Serial != 2 {
			t.Errorf("with a gap of %v the next beat is due at %v, after %+v", own, at, early)
		}
	}
}

// The tick of a later beat may stand in for the start's own, so the holder must note that one too.
func TestQuestionsSayStartsUntilTheStartHasItsTick(t *testing.T) {
	a, now := warm(), time.Second
	for i, want := range []bool{true, true, false} {
		if i == 2 {
			a.Hear(now, holder("a,b,c", 3))
			a.Hear(now, witness("b", 2))
		}
		a.Want(i == 0)
		now += ms
		if q := a.Poll(now, 0).Question; q.Serial != uint64(i+2) || q.Starts != want {
			t.Errorf("question %d is %+v", i, q)
		}
	}
}

func TestNoEpochTakesTheTicksBack(t *testing.T) {
	var a Asker
	beat := func(epoch, tick uint64) bool {
		serial := a.Want(false)
		now := time.Duration(serial) * time.Second
		a.Poll(now, 0)
		return a.Hear(now, &Answer{Serial: serial, Node: "a", Members: "a", Informed: true, Epoch: epoch, Beat: timestamp.Beat{Tick: tick}})
	}
	if got := []bool{beat(1, 100), beat(2, 99), beat(2, 101)}; !slices.Equal(got, []bool{true, false, true}) {
		t.Errorf("the beats were confirmed so: %v", got)
	}
}
