package globalkey

import (
	"crypto/sha256"
	"encoding/hex"
	"net/netip"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Digest names an entry. It is a uuid in its canonical text.
type Digest string

// DigestOf computes what pg_sluice.digest does for a value, given as each part's catalog.KeyPart.Spelling. Nil is NULL.
func DigestOf(spellings [][]byte) Digest {
	elements := make([]string, len(spellings))
	for i, s := range spellings {
		elements[i] = arrayElement(s)
	}
	return digestOfText([]byte(arrayOf(elements)))
}

func digestOfText(value []byte) Digest {
	sum := sha256.Sum256(value)
	return Digest(pgtype.UUID{Bytes: [16]byte(sum[:16]), Valid: true}.String())
}

var elementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// arrayElement quotes exactly when PostgreSQL's array_out does.
func arrayElement(value []byte) string {
	switch s := string(value); {
	case value == nil:
		return "NULL"
	case s == "" || strings.EqualFold(s, "null") || strings.ContainsAny(s, "\"\\{}, \t\n\r\v\f"):
		return `"` + elementEscaper.Replace(s) + `"`
	default:
		return s
	}
}

func (d Digest) hash() uint64 { return shardkey.Sum([]byte(d)) }

func (d Digest) address() netip.Addr {
	var bits [16]byte
	_, _ = hex.Decode(bits[:], []byte(strings.ReplaceAll(string(d), "-", ""))) // PostgreSQL wrote it
	return netip.AddrFrom16(bits)
}

// Spell returns the Spelling of the one value that a column of type t can have if it equals v. It declines if only PostgreSQL can tell.
func Spell(t shardkey.Type, v shardkey.Value) (spelling []byte, ok bool) {
	text, ok := t.Text(v)
	switch family := t.Family(); {
	case !ok:
		return nil, false
	case t.OID == pgtype.BPCharOID || family != shardkey.String && family != shardkey.Caseless && family != shardkey.Enum:
	case v.OID == pgtype.BPCharOID: // the comparison may ignore trailing spaces
		return nil, false
	case strings.Contains(text, "\v"): // releases of PostgreSQL differ in whether they quote it
		return nil, false
	default: // unlike a shard key's text, a spelling keeps them
		text += strings.Repeat(" ", len(v.Data)-len(text))
	}
	return append([]byte{}, text...), true
}

// Entry is what a lookup found. Two are equal only if the entry has stayed the same in between.
type Entry struct {
	Found bool
	// Owner is the hash of the row's shard key.
	Owner   uint64
	version string
}

// Find returns the part that reads some entries of one shard. ReadEntry takes its messages, if it asks for one.
func Find(cat *catalog.Catalog, k catalog.TableKey, digests ...Digest) txn.Statement {
	access := plainAccess()
	var texts []string
	for _, d := range digests {
		texts = append(texts, string(d))
		access.Keys.Add(shardwire.Keys{Hashes: []uint64{d.hash()}})
	}
	s := catalog.Privileged(functionOf(k, "find"), arrayOf(texts))
	s.Access = access
	s.Access.Reads = cat.Roots(k.Table.OID)
	return txn.Statement{Statement: s, Shard: cat.Ranges.Shard(digests[0].hash())}
}

// ReadEntry reads the answer to Find.
func ReadEntry(messages []byte) (Entry, error) {
	rows, err := pgwire.Rows(messages)
	if err != nil || len(rows) == 0 {
		return Entry{}, err
	}
	if len(rows[0]) != 3 {
		return Entry{}, errMalformed
	}
	owner, err := parseOwner(rows[0][1])
	return Entry{true, owner, string(rows[0][2])}, err
}

func parseOwner(text []byte) (uint64, error) {
	owner, err := strconv.ParseInt(string(text), 10, 64)
	return uint64(owner), err
}

func formatOwner(owner uint64) string { return strconv.FormatInt(int64(owner), 10) }
