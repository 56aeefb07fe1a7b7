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

// whole is a Request on a link that has numbered no texts.
type whole struct{ Request }

func (w *whole) Decode(payload []byte) error { return w.Request.Decode(payload, nil) }

func samples() []decodable {
	attempt := txid.Attempt{ID: txid.ID{Key: txid.Key{Session: 1 << 63, Seq: 2}, Issued: 3}, N: 4}
	at := func(n uint64) timestamp.Timestamp { return timestamp.Timestamp{Tick: n, Counter: n + 1} }
	access := Access{
		Proved: true, NoCode: true, Pointed: true, LocksRow: true, Steady: 5, Direct: 14, Seizes: 9, Removes: 10, Rekeys: 11, Mild: true, Parents: []Row{7, 8}, Lockless: true, Recalls: true, Forgets: true,
		Keys: Keys{Hashes: []uint64{12}}, Reads: 1, Writes: 2, Locks: 3, Refers: 4, Row: 13,
	}
	other := Access{Traceless: true, Blind: true, Probes: true, Skips: true, Exclusive: true, Draws: true, Keys: Keys{All: true}}
	return []decodable{
		&whole{Request{
			Term: 1, Schema: 2, Clock: at(3), Attempt: attempt, Age: 5, Role: "app", Settings: "timezone\x00UTC\x00",
			View:  View{Mode: Movable, At: at(6), Floor: at(16), Sure: at(18), Since: at(21), Pinned: 19, Seen: []Access{other}},
			Flags: Record | Large, Turns: []Row{8, 9}, Then: Prepare, Home: 10, HomeTerm: 11, Times: Times{14, 15, 3, "7b7d"}, LockTimeout: 17,
			Lapsed: []Lapse{{Tables: 6, Since: at(23)}},
			Statements: []Statement{
				{SQL: "SELECT $1", ParamTypes: []uint32{23}, Bind: []byte{1}, Effect: Writes, Options: Once, Access: access},
				{SQL: "TABLE t", Access: other},
			},
		}},
		&Done{
			Rows: Rows("rows"), Failure: Conflict, Error: []byte("why"), Row: 1, Clock: at(2), Schema: 4, At: at(5), Floor: at(7),
			Commit: at(9), Arrival: at(11), Joins: true, HasXid: true, Drew: true, Unsettled: true, Missed: true, Recent: true, Short: true, Queued: 7,
			ReadBack: "role\x00none\x00", Completed: 3,
		},
		new(Credit(1 << 20)),
		&Decision{Committed: true, At: timestamp.Timestamp{Tick: 1, Counter: 2}},
		&Probe{Origin: attempt, Age: 5, Round: 6, Passed: true, Via: 7, Kept: 8},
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
