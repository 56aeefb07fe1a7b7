// Package txid names transactions and their attempts.
//
// A transaction is identified by its Key alone. Issued only says when the id
// expires, so a session may renew it while idle and an id that a pipelining
// client predicted before the renewal still finds the same outcome.
package txid

import (
	"fmt"
	"strconv"
	"strings"
)

// Key identifies a transaction.
type Key struct {
	// Session is unique in the cluster: each gateway counts up from a random start.
	Session uint64
	// Seq goes up by one with each transaction of the session.
	Seq uint64
}

// ID is a transaction id as clients see it.
type ID struct {
	Key
	// Issued is the cluster's running time, in seconds, when the id was announced.
	Issued uint32
}

// Attempt is one try at a transaction. Silent retries count N up from zero.
type Attempt struct {
	ID
	N uint32
}

// Append appends the text form of id to b.
func (id ID) Append(b []byte) []byte {
	b = append(strconv.AppendUint(b, uint64(id.Issued), 16), '-')
	b = append(strconv.AppendUint(b, id.Session, 16), '-')
	return strconv.AppendUint(b, id.Seq, 10)
}

func (id ID) String() string { return string(id.Append(nil)) }

func (a Attempt) String() string { return fmt.Sprintf("%s/%d", a.ID, a.N) }

// Parse reads the text form of an id.
func Parse(s string) (ID, error) {
	if parts := strings.Split(s, "-"); len(parts) == 3 {
		issued, err1 := strconv.ParseUint(parts[0], 16, 32)
		session, err2 := strconv.ParseUint(parts[1], 16, 64)
		seq, err3 := strconv.ParseUint(parts[2], 10, 63)
		if err1 == nil && err2 == nil && err3 == nil {
			return ID{Key{session, seq}, uint32(issued)}, nil
		}
	}
	return ID{}, fmt.Errorf("%q is not a transaction id", s)
}
