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
