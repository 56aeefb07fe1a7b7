package sqltext

import (
	"slices"
	"strings"
	"testing"
)

func TestTimesAreToldFromProse(t *testing.T) {
	if !slices.IsSorted(timeWords) {
		t.Fatal("timewords.txt is out of order")
	}
	const times = `"2020-01-01 10:00:00+00","2020-01-02 10:00:00+00"`
	for text, want := range map[string]bool{
		"now": true, "today UTC": true, "today est": true, "Japan tomorrow": true, "on monday today at 10:00 pm est": true,
		"today xyz3abc": true, "today America/Port-au-Prince": true, "today10:00": true,
		"{" + times + ",now}": true, "{" + times + `,nzdt to"day"}`: true, `("today 10:00 UTC",` + times + ")": true,

		"today" + strings.Repeat(" ", 500) + "est": true, "now " + strings.Repeat("1", 500): false,

		"Today only": false, "buy now": false, "DUE TODAY": false, "call me, now": false, "today: sale": false,
		"buy-now": false, "/buy/now": false, "now-playing": false, "item5 now": false, "check-in today": false,
		"[promo] tickets for the summer festival are on sale now at the box office": false,
		`["tickets for the summer festival", "on sale now"]`:                        false,
		`{"title": "tickets for the summer festival", "when": "now"}`:               false,
	} {
		if SpellsClock(text) != want {
			t.Errorf("%s: want %v", text, want)
		}
	}
}
