package shardwire

import (
	"reflect"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/sluicedb/sluice/internal/link"
)

func TestEveryFieldOfEveryMessageRoundTrips(t *testing.T) {
	for _, like := range messages {
		for _, sent := range samples(like) {
			got := blank(like)
			if err := decode(encode(sent), got); err != nil {
				t.Fatalf("%T: %v", like, err)
			}
			if diff := cmp.Diff(sent, got); diff != "" {
				t.Fatalf("-sent +got:\n%s", diff)
			}
		}
	}
}

func TestTruncatedMessagesAreRefused(t *testing.T) {
	for _, like := range messages {
		encoded := encode(samples(like)[0])
		for n := range encoded {
			if decode(encoded[:n], blank(like)) == nil {
				t.Errorf("%T accepts its first %d bytes of %d", like, n, len(encoded))
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	var onStreams []any
	for _, like := range messages {
		if _, ok := blank(like).(link.Message); ok {
			onStreams = append(onStreams, like)
			f.Add(encode(samples(like)[0]))
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, like := range onStreams {
			first, second := blank(like), blank(like)
			if decode(payload, first) != nil {
				continue
			}
			if err := decode(encode(first), second); err != nil || !reflect.DeepEqual(first, second) {
				t.Errorf("%+v came back as %+v, %v", first, second, err)
			}
		}
	})
}

func TestKeysWidenToAllPastTheirLimit(t *testing.T) {
	var keys Keys
	for h := range uint64(MaxKeys) {
		keys.Add(Keys{Hashes: []uint64{h, h}})
	}
	outside := Keys{Hashes: []uint64{MaxKeys}}
	if keys.Overlaps(outside) || keys.Overlaps(Keys{}) || !keys.Overlaps(Keys{Hashes: []uint64{7}}) {
		t.Errorf("%d keys overlap the wrong ones", len(keys.Hashes))
	}
	if keys.Add(outside); !keys.Overlaps(Keys{}) {
		t.Error("one key too many did not make All")
	}
}
