package shardwire

import (
	"reflect"
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

type decodable interface {
	link.Message
	Decode([]byte) error
}

func samples() []decodable {
	attempt := txid.Attempt{ID: txid.ID{Key: txid.Key{Session: 1 << 63, Seq: 2}, Issued: 3}, N: 4}
	return []decodable{
		&Request{
			Term: 1, Schema: 2, Clock: timestamp.Timestamp{Tick: 3, Counter: 4}, Attempt: attempt, Age: 5, Role: "app",
			Settings: "timezone\x00UTC\x00", Isolation: AtSnapshot, Snapshot: timestamp.Timestamp{Tick: 6, Counter: 7},
			Flags: Record | Whole, Turns: []uint64{8, 9}, Then: Prepare, Home: 10, HomeTerm: 11, Times: Times{14, 15},
			Statements: []Statement{
				{SQL: "SELECT $1", ParamTypes: []uint32{23}, Bind: []byte{1}, Effect: Writes, Options: Once, Keys: Keys{Hashes: []uint64{12}}, Turn: 13},
				{SQL: "TABLE t", Keys: Keys{All: true}},
			},
		},
		&Done{
			Rows: Rows("rows"), Failure: Conflict, Error: []byte("why"), Turn: 1, Clock: timestamp.Timestamp{Tick: 2, Counter: 3},
			Schema: 4, At: timestamp.Timestamp{Tick: 5, Counter: 6}, HasXid: true, Unsettled: true, Queued: 7,
		},
		new(Credit(1 << 20)),
		&Decision{Committed: true, At: timestamp.Timestamp{Tick: 1, Counter: 2}},
		&Probe{Origin: attempt, Age: 5, Round: 6},
	}
}

func blank(like decodable) decodable {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(decodable)
}

func TestMessagesRoundTripAndRefuseTruncation(t *testing.T) {
	for _, m := range samples() {
		encoded, decoded := m.Append(nil), blank(m)
		if err := decoded.Decode(encoded); err != nil || !reflect.DeepEqual(m, decoded) {
			t.Errorf("sent %+v, got %+v, %v", m, decoded, err)
		}
		for n := range encoded {
			if blank(m).Decode(encoded[:n]) == nil {
				t.Errorf("%T accepts its first %d bytes of %d", m, n, len(encoded))
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, like := range samples() {
			first, second := blank(like), blank(like)
			if first.Decode(payload) != nil {
				continue
			}
			if err := second.Decode(first.Append(nil)); err != nil || !reflect.DeepEqual(first, second) {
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
