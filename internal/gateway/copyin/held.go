package copyin

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A round that waits for PostgreSQL's help takes at most this many bytes and rows.
const (
	maxHeldBytes = 8 << 20
	maxHeldRows  = 50_000
	// numberedRows are few enough that the shards are still busy with the last when the next are ready.
	numberedRows = 16_000
)

// Numberer is a Target that may be able to give defaults without ending the round.
type Numberer interface {
	// Numbers reports whether Number will be worth trying once Defaults has been called.
	Numbers() bool
	// Number starts on what Defaults would give, or returns nil. The result is awaited before any other
	// call for defaults, and is nil if that has failed. It never gets the input's last row.
	Number(rows int) (await func() []Computed)
}

// need is what PostgreSQL must compute before a row can be sent.
type need byte

const (
	needsNothing need = iota
	needsKey
	needsDefaults
)

// heldRows are the first row that needs something and all after it, since a shard must get its rows in order.
type heldRows struct {
	data []byte
	rows []heldRow
	// numbers, unless nil, awaits their defaults.
	numbers func() []Computed
}

type heldRow struct {
	row
	need need
	hash uint64
	key  field
	line int64
	// filled says that the row gets the Filled columns, whatever its key needs.
	filled bool
}

func (r *Router) hold(data []byte, h heldRow) error {
	if err := r.makeRoom(); err != nil {
		return err
	}
	h.line = r.line
	if h.need == needsKey {
		h.key.value = bytes.Clone(h.key.value)
	} else {
		h.key.value = nil
	}
	r.held.data, r.held.rows = append(r.held.data, data...), append(r.held.rows, h)
	return nil
}

// makeRoom passes the held rows on, if there are enough of them.
func (r *Router) makeRoom() error {
	count := len(r.held.rows)
	full := len(r.held.data) >= maxHeldBytes || count >= maxHeldRows
	if !full && count != numberedRows {
		return nil
	}
	if numberer, ok := r.target.(Numberer); ok && r.config.Filled != nil && numberer.Numbers() {
		return r.number(numberer)
	}
	if full {
		return r.release()
	}
	return nil
}

// number has the held rows' defaults drawn while the rows before them are sent, and those after them are read.
func (r *Router) number(numberer Numberer) error {
	computed, err := r.compute(&r.numbered)
	if err != nil {
		return err
	}
	if keys, defaults := needs(r.held.rows); len(keys) == 0 && defaults > 0 {
		r.held.numbers = numberer.Number(defaults)
	}
	if err := r.sendHeld(&r.numbered, computed); err != nil {
		return err
	}
	if r.held.numbers == nil {
		return r.release()
	}
	r.held, r.numbered = r.numbered, r.held
	return nil
}

// release has PostgreSQL compute what the held rows need, and sends them.
func (r *Router) release() error {
	for _, held := range []*heldRows{&r.numbered, &r.held} {
		computed, err := r.compute(held)
		if err == nil {
			err = r.sendHeld(held, computed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// answers has, for each kind of need, what was computed in the order of the rows.
type answers [needsDefaults + 1][]Computed

func (r *Router) sendHeld(held *heldRows, computed answers) error {
	data, rows := held.data, held.rows
	*held = heldRows{data: data[:0], rows: rows[:0]}
	var rekeyed, widened []byte
	for _, h := range rows {
		out := data[:h.size]
		original := r.originalOf(out, h.row, false)
		data = data[h.size:]
		if h.need == needsKey || h.need == needsDefaults && !h.filled {
			c := computed[h.need][0]
			computed[h.need], h.hash = computed[h.need][1:], c.Hash
			if len(c.Values) > 0 {
				original = r.originalOf(out, h.row, true)
				rekeyed = r.replaceKey(rekeyed[:0], out, h.key, c.Values[0])
				out = rekeyed
			}
		}
		if h.filled {
			c := computed[needsDefaults][0]
			computed[needsDefaults] = computed[needsDefaults][1:]
			if h.need == needsDefaults {
				h.hash = c.Hash
			}
			widened = r.prepend(widened[:0], out, c.Values)
			out = widened
		}
		if err := r.send(h.hash, out, original, h.row, h.line); err != nil {
			return err
		}
	}
	return nil
}

// needs returns the keys that rows need read, and how many of them need defaults.
func needs(rows []heldRow) (keys [][]byte, defaults int) {
	for i := range rows {
		h := &rows[i]
		if h.need == needsKey {
			keys = append(keys, h.key.value)
		}
		if h.need == needsDefaults || h.filled {
			defaults++
		}
	}
	return keys, defaults
}

func (r *Router) compute(held *heldRows) (computed answers, err error) {
	if held.numbers != nil {
		if computed[needsDefaults] = held.numbers(); computed[needsDefaults] != nil {
			return computed, nil
		}
	}
	keys, defaults := needs(held.rows)
	if r.open && len(keys)+defaults > 0 && !r.config.OneRound {
		err = r.endRound()
	}
	if err == nil && len(keys) > 0 {
		computed[needsKey], err = r.target.Keys(keys)
	}
	if err == nil && defaults > 0 {
		computed[needsDefaults], err = r.target.Defaults(defaults)
	}
	for _, c := range slices.Concat(computed[:]...) {
		for _, value := range c.Values {
			err = cmp.Or(err, r.checkWritable(value))
		}
	}
	return computed, err
}

// replaceKey appends a row to b, with a value in place of its key.
func (r *Router) replaceKey(b, data []byte, key field, value []byte) []byte {
	b = append(r.fields.appendField(append(b, data[:key.start]...), value), data[key.end:]...)
	if len(b) == 0 {
		// An empty last row needs a line end, or it would be no row at all.
		b = append(b, [...]string{undecided: "\n", newline: "\n", carriageReturn: "\r", both: "\r\n"}[r.scanner.style]...)
	}
	return b
}

// prepend appends a row to b, with values before its own fields.
func (r *Router) prepend(b, data []byte, values [][]byte) []byte {
	format := &r.config.Format
	if format.Kind == Binary {
		// PostgreSQL must see a cut-off row or a misplaced trailer as it came.
		if len(data) < 2 || data[0] >= 0x80 {
			return append(b, data...)
		}
		b, data = binary.BigEndian.AppendUint16(b, binary.BigEndian.Uint16(data)+uint16(len(values))), data[2:]
	}
	for _, v := range values {
		if b = r.fields.appendField(b, v); format.Kind != Binary {
			b = append(b, format.Delimiter)
		}
	}
	return append(b, data...)
}

// checkWritable refuses a value that would have to be converted to the input's encoding. Text format has escapes for that,
// but none by which an empty value could differ from an empty marker.
func (r *Router) checkWritable(value []byte) error {
	if f := &r.config.Format; f.Kind == Text && value != nil && len(value) == 0 && (f.Null == "" || f.Default != nil && *f.Default == "") {
		return sqlerr.Unsupported("Use CSV format, or a marker that is not empty.", "COPY across shards cannot tell an empty default from an empty NULL or DEFAULT marker")
	}
	if r.config.Format.Kind == CSV && r.scanner.charset != utf8 && !isASCII(value) {
		return unconvertible("a default")
	}
	return nil
}
