package primary

import (
	"encoding/binary"
	"slices"

	"github.com/sluicedb/sluice/internal/pgwire"
)

const byteaOID = 17

// withToken adds a binary bytea parameter to the body of a Bind.
func withToken(types []uint32, bind, token []byte) (outTypes []uint32, out []byte, ok bool) {
	if len(bind) == 0 {
		bind = make([]byte, 6)
	}
	take := func(n int) []byte {
		if ok = ok && n <= len(bind); !ok {
			return make([]byte, 4)
		}
		field := bind[:n]
		bind = bind[n:]
		return field
	}
	ok = true
	formats := take(2 * int(binary.BigEndian.Uint16(take(2))))
	count := int(binary.BigEndian.Uint16(take(2)))
	values := bind
	for range count {
		take(max(0, int(int32(binary.BigEndian.Uint32(take(4))))))
	}
	if len(formats) == 0 {
		formats = []byte{0, 0}
	}
	if len(formats) == 2 {
		formats = slices.Repeat(formats, count)
	}
	if !ok || len(formats) != 2*count {
		return nil, nil, false
	}
	out = binary.BigEndian.AppendUint16(nil, uint16(count+1))
	out = append(append(out, formats...), 0, 1)
	out = binary.BigEndian.AppendUint16(out, uint16(count+1))
	out = append(out, values[:len(values)-len(bind)]...)
	out = pgwire.AppendValue(out, token)
	outTypes = make([]uint32, count+1)
	copy(outTypes, types)
	outTypes[count] = byteaOID
	return outTypes, append(out, bind...), true
}
