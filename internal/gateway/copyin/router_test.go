package copyin

import (
	"bytes"
	"fmt"
	"reflect"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// recorder keeps what each shard is sent. Tests against PostgreSQL are in test/differential.
type recorder struct {
	sent    [8][]byte
	discard bool
	rounds  [][]int
}

func (r *recorder) Open(shards []int) error { r.rounds = append(r.rounds, shards); return nil }
func (r *recorder) Close() error            { return nil }

func (r *recorder) Write(shard int, data []byte) error {
	if !r.discard {
		r.sent[shard] = append(r.sent[shard], data...)
	}
	return nil
}

func (r *recorder) Keys(fields [][]byte) (computed []Computed, _ error) {
	for _, f := range fields {
		computed = append(computed, Computed{Hash: shardkey.Sum(f)})
	}
	return computed, nil
}

func (r *recorder) Defaults(rows int) (computed []Computed, _ error) {
	for i := range rows {
		computed = append(computed, Computed{Hash: uint64(i) << 61, Values: [][]byte{[]byte("a\"\t\n")}})
	}
	return computed, nil
}

func testConfig(kind Kind) Config {
	format := Format{Kind: kind, Delimiter: '\t', Null: `\N`}
	if kind == CSV {
		format = Format{Kind: kind, Delimiter: ',', Quote: '"', Escape: '"', CSVEndMarker: true}
	}
	return Config{Format: format, Table: "t", Ranges: shardkey.EvenRanges(8), Columns: 2, Key: shardkey.Type{OID: pgtype.Int8OID, Modifier: -1}}
}

func feed(config Config, target Target, input []byte, piece int) (*Router, error) {
	r, err := NewRouter(config, target)
	for ; len(input) > 0 && err == nil; input = input[min(piece, len(input)):] {
		err = r.Write(input[:min(piece, len(input))])
	}
	if err == nil {
		err = r.Close()
	}
	return r, err
}

func FuzzPiecesDoNotMatter(f *testing.F) {
	f.Add([]byte("1\ta\\\nb\n\\x32\t\\N\n\\.\nrest"), uint8(0), uint8(0))
	f.Add([]byte("k,v\r\n\"1\",\"a\r\n\"\"\"\r\nx,\r\n\\.\r\n"), uint8(1), uint8(3))
	f.Add([]byte(binarySignature+"\x00\x00\x00\x00\x00\x00\x00\x01x\x00\x02\x00\x00\x00\x015\xff\xff\xff\xff\xff\xff"), uint8(2), uint8(4))
	f.Fuzz(func(t *testing.T, input []byte, kind, options uint8) {
		config := testConfig(Kind(kind % 3))
		config.Format.Header, config.KeyField = options&1 != 0 && kind%3 != 2, int(options>>1&1)
		if options&4 != 0 {
			config.Filled = []string{"id"}
		}
		if options&8 != 0 {
			config.Format.Encoding, config.Format.Escape, config.Format.Default = "SJIS", '\\', new("D")
			config.KeyHasDefault = true
		}
		var whole recorder
		_, wholeErr := feed(config, &whole, input, len(input))
		for _, piece := range []int{1, 3} {
			var pieces recorder
			_, err := feed(config, &pieces, input, piece)
			// How much of malformed binary input a shard gets depends on the pieces.
			if fmt.Sprint(err) != fmt.Sprint(wholeErr) || config.Format.Kind != Binary && !reflect.DeepEqual(whole, pieces) {
				t.Fatalf("whole: %q, %v; in pieces of %d: %q, %v", whole.sent, wholeErr, piece, pieces.sent, err)
			}
		}
	})
}

func rowsOf(n int, delimiter string) (input []byte) {
	for i := range n {
		input = append(strconv.AppendInt(input, int64(i+1), 10), delimiter+"the rest of a row of about one hundred bytes, which is what an order takes on average......\n"...)
	}
	return input
}

func TestSmallInputOpensOnlyItsShards(t *testing.T) {
	var target recorder
	if _, err := feed(testConfig(Text), &target, []byte("5\ta\n05\tb\n"), 4); err != nil || !reflect.DeepEqual(target.rounds, [][]int{{7}}) {
		t.Fatalf("rounds %v, error %v", target.rounds, err)
	}
}

func TestLocateRemembersRecentLines(t *testing.T) {
	var target recorder
	r, err := feed(testConfig(Text), &target, rowsOf(500_000, "\t"), 1<<16)
	if err != nil {
		t.Fatal(err)
	}
	lines := bytes.Split(target.sent[3], []byte("\n"))
	recent := len(lines) - remembered/110
	key, _, _ := bytes.Cut(lines[recent-1], []byte("\t"))
	for line, want := range map[int]string{recent: string(key), 1: "unknown"} {
		e := &sqlerr.Error{Where: fmt.Sprintf("PL/pgSQL function f() line 3\nCOPY t, line %d, column v", line)}
		if r.Locate(3, e); e.Where != "PL/pgSQL function f() line 3\nCOPY t, line "+want+", column v" {
			t.Errorf("the shard's line %d became %q, not %s", line, e.Where, want)
		}
	}
}

func BenchmarkRouter(b *testing.B) {
	const rows = 500_000
	for name, kind := range map[string]Kind{"text": Text, "csv": CSV} {
		config := testConfig(kind)
		input := rowsOf(rows, string(config.Format.Delimiter))
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(input)))
			b.ReportAllocs()
			for b.Loop() {
				if _, err := feed(config, &recorder{discard: true}, input, 1<<16); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N)*rows/b.Elapsed().Seconds()/1e6, "Mrows/s")
		})
	}
}
