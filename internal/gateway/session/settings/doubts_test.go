package settings

import "testing"

func TestWhatBackendsShowAfterTheCommitSettlesASetting(t *testing.T) {
	const name, unknown = "work_mem", "?"
	type run struct {
		local string
		shard int
	}
	for _, test := range []struct {
		runs  []run
		after map[int]string
		want  string
	}{
		{[]run{{"a", 0}, {"a", 1}}, map[int]string{0: "old", 1: "old"}, "old"},
		{[]run{{"a", 0}, {"a", 1}}, map[int]string{0: "a", 1: "old"}, "a"},
		{[]run{{"a", 0}, {"b", 1}}, map[int]string{0: "a", 1: "b"}, "b"},
		{[]run{{"a", 0}, {"b", 1}}, map[int]string{0: "a", 1: "old"}, "a"},
		{[]run{{"a", 0}, {"old", 0}}, map[int]string{0: "old"}, "old"},
		{[]run{{"a", 0}, {"b", 1}, {"a", 0}}, map[int]string{0: "a", 1: "b"}, unknown},
		{[]run{{"a", 0}, {"a", 1}}, map[int]string{1: "old"}, unknown},
	} {
		s := NewState(Defaults)
		s.Set(name, "old", false)
		s.Watch(name, "old")
		for _, r := range test.runs {
			s.Set(name, r.local, true)
			if err := s.Doubt(name, r.local, []int{r.shard}); err != nil {
				t.Fatal(err)
			}
		}
		for range 2 { // a later commit changes nothing
			s.Commit(func(shard int, _ string) (string, bool) { value, ok := test.after[shard]; return value, ok })
			got, _ := s.Current.Get(name)
			if s.Check() != nil {
				got = unknown
			}
			if got != test.want {
				t.Errorf("%v, and then %v: got %s, want %s", test.runs, test.after, got, test.want)
			}
		}
		if s.Reset(name, false); s.Check() != nil {
			t.Errorf("%v: still unknown after RESET", test.runs)
		}
	}
}
