// Package txid names transactions and their attempts.
//
// A transaction is identified by its Key alone. Issued only says when the id
// expires, so a session may renew it while idle and an id that a pipelining
// client predicted before the renewal still finds the same outcome.
//
// A session's keys form a series. Its name is the session's pid, which others can see, and a
// secret of 56 random bits, which also tells it from earlier sessions with that pid.
package txid

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// SeriesLife is how long a session may go on with one series. A lookup's fence is kept
// for that much longer than an outcome, so that the key which it stops can never be used again.
const SeriesLife = 365 * 24 * time.Hour

const (
	numberBits = 40
	numberMask = 1<<numberBits - 1
	// unlisted is the first number of the half of a series that clients are never told.
	unlisted = 1 << (numberBits - 1)
	// sessionDigits is the width of Key.Session in the text form.
	sessionDigits = 16
)

// Pids below FirstClientPID are no client's. PostgreSQL's own processes have Linux's, under 1<<22,
// and the cluster's own transactions, which the views of locks show too, have those between.
const (
	firstOwnPID, ownPIDs = 1 << 22, 1 << 19
	FirstClientPID       = firstOwnPID + ownPIDs
)

// Key identifies a transaction.
type Key struct {
	// Session holds the low 64 bits of the series' name.
	Session uint64
	// Seq holds the rest of the name, above the transaction's number in the series.
	Seq uint64
}

// NewSeries returns the first key of a new series, with a pid that no client has.
func NewSeries() Key {
	var b [16]byte
	_, _ = rand.Read(b[:]) // documented never to fail
	secret := binary.BigEndian.Uint64(b[8:]) & math.MaxInt64 &^ numberMask
	k := Key{Session: binary.BigEndian.Uint64(b[:8]), Seq: secret | 1}
	return k.WithPID(firstOwnPID + k.PID()%ownPIDs)
}

// NextSeries returns the first key of another series with k's pid. The same stride leads through all secrets before it repeats one.
func (k Key) NextSeries(stride uint64) Key {
	const pidBits, secretBits = 31, 56
	secret := k.Seq>>numberBits<<(64-pidBits) | k.Session>>pidBits
	secret = (secret + (stride | 1)) % (1 << secretBits)
	return Key{Session: secret<<pidBits | uint64(k.PID()), Seq: secret>>(64-pidBits)<<numberBits | 1}
}

// PID returns the pid that clients know k's session by.
func (k Key) PID() uint32 { return uint32(k.Session) & math.MaxInt32 }

// WithPID returns k as a key of work for the session with that pid.
func (k Key) WithPID(pid uint32) Key {
	k.Session = k.Session&^math.MaxInt32 | uint64(pid)
	return k
}

// Unlisted returns the nth key of k's series for transactions that use up no id.
func (k Key) Unlisted(n uint64) Key {
	k.Seq = k.Seq&^numberMask | unlisted | n%unlisted
	return k
}

// ID is a transaction id as clients see it.
type ID struct {
	Key
	// Issued is the cluster's running time, in seconds, when the id was announced.
	Issued uint32
}

// Attempt is one try at a transaction. N goes up with each try that a key has had.
type Attempt struct {
	ID
	N uint32
}

// Earlier returns the id so many before a's, with a number that none of its attempts has had.
func (a Attempt) Earlier(ids uint8) Attempt {
	a.Seq, a.N = a.Seq-uint64(ids), math.MaxInt32
	return a
}

// Renewal returns the id under which a session commits the fact that it has renewed id, and only now begins to use it.
// Those count down from the end of the series. ok is false for an unlisted id, which is never renewed.
func (id ID) Renewal() (renewal ID, ok bool) {
	number := id.Seq & numberMask
	return ID{id.Unlisted(unlisted - 1 - number), id.Issued}, number < unlisted
}

// Append appends the text form of id to b: when it was issued, its series, and its number. Clients get that of Cluster.
func (id ID) Append(b []byte) []byte { return Cluster{}.Append(b, id) }

func (id ID) appendKey(b []byte) []byte {
	b = append(b, '-')
	if secret := id.Seq >> numberBits; secret != 0 {
		b = strconv.AppendUint(b, secret, 16)
		for shift := 60; shift > 0 && id.Session>>shift == 0; shift -= 4 {
			b = append(b, '0')
		}
	}
	b = append(strconv.AppendUint(b, id.Session, 16), '-')
	return strconv.AppendUint(b, id.Seq&numberMask, 10)
}

func (id ID) String() string { return string(id.Append(nil)) }

func (a Attempt) String() string { return fmt.Sprintf("%s/%d", a.ID, a.N) }

// Parse reads the text form of an id, of whichever cluster.
func Parse(s string) (ID, error) {
	id, _, err := parse(s)
	return id, err
}

func parse(s string) (id ID, tag uint32, err error) {
	if parts := strings.Split(s, "-"); len(parts) == 3 {
		cut := max(0, len(parts[1])-sessionDigits)
		issued, err1 := strconv.ParseUint(parts[0], 16, 64)
		secret, err2 := strconv.ParseUint("0"+parts[1][:cut], 16, 63-numberBits)
		session, err3 := strconv.ParseUint(parts[1][cut:], 16, 64)
		number, err4 := strconv.ParseUint(parts[2], 10, numberBits)
		if err1 == nil && err2 == nil && err3 == nil && err4 == nil {
			return ID{Key{session, secret<<numberBits | number}, uint32(issued)}, uint32(issued >> 32), nil
		}
	}
	return ID{}, 0, fmt.Errorf("%q is not a transaction id", s)
}
