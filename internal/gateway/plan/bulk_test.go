package plan

import "testing"

func TestOnlyTimesKeepALongListWhole(t *testing.T) {
	const times = `"2020-01-01 10:00:00+00","2020-01-02 10:00:00+00"`
	for text, want := range map[string]bool{
		"now": true, "today UTC": true, "Today only": false, "{" + times + ",now}": true, `("today 10:00 UTC",` + times + ")": true,
		"buy now": false, "[promo] tickets for the summer festival are on sale now at the box office": false,
		`["tickets for the summer festival", "on sale now"]`: false, `{"title": "tickets for the summer festival", "when": "now"}`: false,
	} {
		if looksLikeClock(text) != want {
			t.Errorf("%s: want %v", text, want)
		}
	}
}
