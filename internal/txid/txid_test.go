package txid

import "testing"

func FuzzParse(f *testing.F) {
	f.Add(ID{Key{1 << 63, 12}, 99}.String())
	f.Add("1-2")
	f.Fuzz(func(t *testing.T, text string) {
		id, err := Parse(text)
		if again, err2 := Parse(id.String()); err2 != nil || again != id || err != nil && id != (ID{}) {
			t.Errorf("%q reads as %v, %v, and then as %v, %v", text, id, err, again, err2)
		}
	})
}

func TestTextForm(t *testing.T) {
	for text, id := range map[string]ID{
		"2f-9c0e17d3a4b5f608-17":      {Key{0x9c0e17d3a4b5f608, 17}, 0x2f}, // as stored by 0.1.0
		"2f-5-17":                     {Key{5, 17}, 0x2f},
		"0-7fffff0000000000000005-1":  {Key{5, 0x7fffff<<40 | 1}, 0},
		"0-a0000000000000000-1":       {Key{0, 0xa<<40 | 1}, 0},
		"1-a9c0e17d3a4b5f608-1234567": {Key{0x9c0e17d3a4b5f608, 0xa<<40 | 1234567}, 1},
	} {
		if got, err := Parse(text); got != id || err != nil || id.String() != text {
			t.Errorf("%s reads as %#v, %v, and %#v is written %s", text, got, err, id, id)
		}
	}
}

// Others know a session's pid, so every other bit of its series must be left to chance.
func TestSeriesAreRandom(t *testing.T) {
	var ones, zeros Key
	for range 200 {
		k := NewSeries()
		if pid := k.PID(); pid < 1<<22 || pid >= FirstClientPID {
			t.Fatalf("a series has the pid %d", pid)
		}
		k = k.WithPID(0)
		ones = Key{ones.Session | k.Session, ones.Seq | k.Seq}
		zeros = Key{zeros.Session | ^k.Session, zeros.Seq | ^k.Seq}
	}
	if varied := (Key{ones.Session & zeros.Session, ones.Seq & zeros.Seq}); varied != (Key{1<<64 - 1<<31, 0x7fffff << 40}) {
		t.Errorf("only these bits vary: %x", varied)
	}
}

func TestAClusterKnowsItsIDs(t *testing.T) {
	id, fresh, older := ID{Key{5, 17}, 0x2f}, Cluster{Tag: 0xa}, Cluster{Tag: 0xfffffffb, Older: true}
	for text, want := range map[string][2]Origin{
		"a0000002f-5-17": {Own, Foreign}, "fffffffb0000002f-5-17": {Foreign, Own}, "2f-5-17": {Foreign, Untagged}, "c0000002f-5-17": {Foreign, Foreign},
	} {
		for i, c := range []Cluster{fresh, older} {
			if got, origin, err := c.Parse(text); got != id || origin != want[i] || err != nil {
				t.Errorf("%+v reads %s as %v, %v, %v", c, text, got, origin, err)
			}
		}
	}
	if got := fresh.Format(id); got != "a0000002f-5-17" {
		t.Errorf("it is written %s", got)
	}
}

func TestNextSeries(t *testing.T) {
	last := Key{Session: 1<<64 - 1<<31 | 77, Seq: 0x7fffff<<40 | 9}
	for _, c := range []struct {
		from, want Key
		stride     uint64
	}{
		{Key{77, 5}, Key{1<<31 | 77, 1}, 0},
		{Key{last.Session, 5}, Key{77, 1<<40 | 1}, 1},
		{last, Key{2<<31 | 77, 1}, 1<<60 | 3},
	} {
		if got := c.from.NextSeries(c.stride); got != c.want {
			t.Errorf("%x and %x give %x, want %x", c.from, c.stride, got, c.want)
		}
	}
}
