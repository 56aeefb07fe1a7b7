package frontend

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// trickle gives its data in pieces of the given sizes, with a timeout for each size of zero.
type trickle struct {
	data  []byte
	sizes []int
}

func (t *trickle) Read(p []byte) (int, error) {
	if len(t.data) == 0 {
		return 0, io.EOF
	}
	if len(t.sizes) > 0 {
		if p, t.sizes = p[:min(len(p), t.sizes[0])], t.sizes[1:]; len(p) == 0 {
			return 0, os.ErrDeadlineExceeded
		}
	}
	n := copy(p, t.data)
	t.data = t.data[n:]
	return n, nil
}

func TestReaderSplitsAnyStream(t *testing.T) {
	const limit = 5 * pooledSize
	rapid.Check(t, func(t *rapid.T) {
		near := rapid.Custom(func(t *rapid.T) int {
			return max(0, rapid.SampledFrom([]int{0, 100, smallSize, pooledSize, 4 * pooledSize, limit}).Draw(t, "edge")+rapid.IntRange(-7, 2).Draw(t, "offset"))
		})
		var messages []pgwire.Message
		source := &trickle{sizes: rapid.SliceOf(near).Draw(t, "reads")}
		for i, size := range rapid.SliceOfN(near, 1, 12).Draw(t, "bodies") {
			messages = append(messages, pgwire.Append(nil, 'a'+byte(i), bytes.Repeat([]byte{byte(i)}, size)))
			source.data = append(source.data, messages[i]...)
		}
		var r Reader
		limits := &Limits{Message: limit, Total: 3 * limit}
		r.Init(source, limits)
		for _, want := range messages {
			got, err := r.Next()
			for errors.Is(err, os.ErrDeadlineExceeded) {
				got, err = r.Next()
			}
			refused, _ := errors.AsType[*Refused](err)
			switch {
			case len(want) > limit && refused != nil && refused.Type == want.Type():
			case len(want) > limit || err != nil || !bytes.Equal(got, want):
				t.Fatalf("message of %d bytes: got %d bytes and %v", len(want), len(got), err)
			}
		}
		_, err := r.Next()
		if r.Settle(); err == nil || limits.used.Load() != 0 || len(r.buf) != smallSize {
			t.Fatalf("at the end: error %v, %d bytes charged, a buffer of %d", err, limits.used.Load(), len(r.buf))
		}
	})
}

// Whatever DecodeArguments accepts, pgproto3 must read the same way.
func FuzzDecode(f *testing.F) {
	for _, m := range []pgproto3.FrontendMessage{
		&pgproto3.Bind{DestinationPortal: "p", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{{1}, nil, {}}, ResultFormatCodes: []int16{0, 1}},
		&pgproto3.Parse{Name: "s", Query: "select $1", ParameterOIDs: []uint32{23}},
		&pgproto3.Execute{MaxRows: 3},
	} {
		raw, _ := m.Encode(nil)
		f.Add(raw[pgwire.HeaderSize:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = DecodeText(body)
		_, _ = DecodeParse(body)
		_, _, _ = DecodeFunctionCall(body)
		_, _, _ = DecodeTarget(body)
		_, _, _ = DecodeExecute(body)
		_, _, raw, err := DecodeBind(body)
		if err != nil {
			return
		}
		args, err := DecodeArguments(raw)
		if err != nil {
			return
		}
		var want pgproto3.Bind
		if err := want.Decode(body); err != nil || len(want.Parameters) != args.Count || len(want.ResultFormatCodes) != args.ResultFormats.Len() {
			t.Fatalf("got %+v, want %+v, %v", args, want, err)
		}
		for i, value := range want.Parameters {
			if got := args.Value(i); !bytes.Equal(got, value) || (got == nil) != (value == nil) {
				t.Fatalf("parameter %d: got %v, want %v", i, got, value)
			}
		}
		if again := args.WithResultFormats(args.ResultFormats); !bytes.Equal(again, raw) {
			t.Fatalf("got %v, want %v", again, raw)
		}
	})
}

func TestALongMessageCountsUntilItHasRun(t *testing.T) {
	long := pgwire.Append(nil, 'B', make([]byte, 3*pooledSize))
	limits := &Limits{Message: len(long), Total: int64(len(long)) * 3 / 2}
	var first, second Reader
	first.Init(bytes.NewReader(pgwire.Append(bytes.Clone(long), 'S', nil)), limits)
	second.Init(bytes.NewReader(bytes.Repeat(long, 2)), limits)
	for range 2 {
		if _, err := first.Next(); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := second.Next(); err == nil {
		t.Error("there was room beside a message that is still running")
	}
	first.Settle()
	if _, err := second.Next(); err != nil {
		t.Error(err)
	}
	if second.Settle(); limits.used.Load() != 0 {
		t.Errorf("%d bytes stay charged to idle sessions", limits.used.Load())
	}
}
