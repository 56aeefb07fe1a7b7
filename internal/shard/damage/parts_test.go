package damage

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func (p Parts) has(name string, page int) bool {
	return slices.ContainsFunc(p[name], func(s span) bool { return s.first <= page && page < s.beyond })
}

func TestWordsLoseNoPageAndStayShort(t *testing.T) {
	names := []string{"base/1/2", "base/1/2.1", "base/1/3"}
	for seed, count := range []int{1, 100, 3 * maxSpans} {
		random, parts, pages := rand.New(rand.NewPCG(uint64(seed), 1)), Parts{"whole": {wholeFile}}, []int(nil)
		for i := range count {
			name, page := names[i%len(names)], random.IntN(1<<17)
			parts[name], pages = append(parts[name], span{page, page + 1}), append(pages, page)
		}
		text := strings.Join(parts.Words(), " ")
		parsed := parseParts(strings.Fields(text))
		if len(text) > 600_000 || !parsed.has("whole", 1<<17) || parsed.has(names[0], 1<<17) {
			t.Errorf("%d pages take %d bytes, which begin with %.100s", count, len(text), text)
		}
		for i, page := range pages[:min(count, 1000)] {
			if !parsed.has(names[i%len(names)], page) {
				t.Fatalf("of %d pages, %d is lost", count, page)
			}
		}
	}
}

func FuzzParts(f *testing.F) {
	f.Add("a a:1-2:5-9 b:-1-3 c: d:9-2")
	f.Fuzz(func(t *testing.T, text string) {
		for name, spans := range parseParts(strings.Fields(text)) {
			if len(spans) == 0 || slices.ContainsFunc(spans, func(s span) bool { return s.first < 0 || s.beyond < s.first }) {
				t.Errorf("%q has the spans %v", name, spans)
			}
		}
	})
}
