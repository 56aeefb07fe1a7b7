package socket

import (
	"crypto/tls"
	"slices"
)

// maxRecord is the largest TLS record that PostgreSQL sends.
const maxRecord = 8 << 10

// SmallRecords is a TLS connection to a peer that may be libpq. That can leave the end of a
// record larger than PostgreSQL's in OpenSSL's buffer, and then waits for the socket until more comes.
type SmallRecords struct{ *tls.Conn }

func (c SmallRecords) Write(b []byte) (written int, err error) {
	for record := range slices.Chunk(b, maxRecord) {
		n, err := c.Conn.Write(record)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
