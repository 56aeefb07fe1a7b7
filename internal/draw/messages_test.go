package draw

import (
	"bytes"
	"testing"

	"github.com/sluicedb/sluice/internal/link"
)

func FuzzMessagesReadBackAsTheyWereSent(f *testing.F) {
	f.Add(byte(kindValues), Answer{Values: []int64{-1, 1 << 62}}.Append(nil))
	f.Add(byte(kindValues), []byte{})
	f.Add(byte(kindExhausted), []byte("reached 100%"))
	f.Add(byte(kindFailure), []byte("no lease"))
	f.Add(byte(kindQuestion), Question{`public."a b"`, 7, Insert{"public.t", "clerk"}, 1 << 63}.Append(nil))
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		if q, err := decodeQuestion(payload); err == nil && !bytes.Equal(q.Append(nil), payload) {
			t.Errorf("the question %q was read as %v", payload, q)
		}
		got := decodeAnswer(link.Kind(kind), payload)
		if got.Err == nil && len(got.Values) == 0 {
			t.Error("an answer has neither values nor an error")
		}
		if got.Err != errGarbled && (got.Kind() != link.Kind(kind) || !bytes.Equal(got.Append(nil), payload)) { //nolint:errorlint // it is never wrapped
			t.Errorf("the answer %d %q was read as %v", kind, payload, got)
		}
	})
}
