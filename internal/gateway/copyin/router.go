// Package copyin splits the input of COPY FROM among shards.
//
// It finds rows and keys as PostgreSQL's own reader does, and passes each row on
// unchanged, to a COPY with the client's own options. So PostgreSQL reads every
// value and words nearly every error: a row that cannot be valid goes to shard 0.
// A row changes only to carry a value that must be computed exactly once, such as a default key.
//
// Rows go out in rounds, each one COPY statement on each of its shards. Most
// input takes one round. A round ends early when PostgreSQL has to compute
// something, because the transaction's backend cannot do that in mid-COPY.
// Where that would show, the rows wait in a Stage until all is computed.
//
// The package does no I/O. Atomicity comes from the transaction behind the Target.
package copyin

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// MaxRow is the size of the largest row.
	MaxRow = 256 << 20
	// chunkSize is how much gathers for a shard before it is sent.
	chunkSize = 64 << 10
	// smallInput is how much is kept back at first, so that a small COPY involves only the shards that get rows.
	smallInput = 1 << 20
	// A row from longRow on counts toward the gateway's limit, and its buffers are not kept for the next.
	longRow = 2 * smallInput
)

// Target runs COPY statements, and computes what only PostgreSQL can.
type Target interface {
	// Open starts a round on these shards, and Close ends it.
	Open(shards []int) error
	// Write must not keep data.
	Write(shard int, data []byte) error
	Close() error
	// Keys reads key fields in the input's format and encoding. It is called only between rounds, unless there is to be OneRound.
	Keys(fields [][]byte) ([]Computed, error)
	// Defaults computes the Filled columns, or else the key's default, for so many rows. It is called only between rounds.
	Defaults(rows int) ([]Computed, error)
}

// Computed is what PostgreSQL has worked out for one row.
type Computed struct {
	// Hash is the key's hash, or shardkey.NullHash for a key that is not valid.
	Hash uint64
	// Values go into the row, in its format. From Keys there is one only if the field must be replaced.
	Values [][]byte
}

// Config describes one COPY statement.
type Config struct {
	Format Format
	// Table is the table's name, for errors.
	Table  string
	Ranges *shardkey.Ranges
	// Columns counts the input's fields. KeyField is the key's index among them, or -1.
	Columns, KeyField int
	Key               shardkey.Type
	KeyHasDefault     bool
	// Filled names columns that the input lacks, and that the Target's COPY expects before the input's own.
	Filled []string
	// Fixed names further columns that the input lacks, which come before those. Every row gets the FixedValues.
	Fixed       []string
	FixedValues [][]byte
	// AllDraw says that each row takes a sequence's value on its shard, and Drawn has the fields whose DEFAULT marker does. For
	// the values to follow the input, a round then ends wherever the next such row is for another shard. Unordered, if set, refuses that.
	AllDraw   bool
	Drawn     []int
	Unordered error
	// Portion, unless zero, is after how many bytes a round ends.
	Portion int
	// OneRound says that only those turns may end a round. That takes a Stage if any default may have to be computed.
	OneRound bool
	Stage    Stage
	// Check may refuse the value of each field in Checked.
	Check   func(field int, value []byte) error
	Checked []int
	// Routed, unless nil, is told the shard of each row in turn.
	Routed func(shard int)
	// Charge, unless nil, may refuse the memory for a long row. A negative number gives that back.
	Charge func(bytes int64) *sqlerr.Error
}

// Router takes the input of one COPY, in pieces of any size. After an error it must not be used, except for Locate.
type Router struct {
	config  Config
	target  Target
	scanner lineScanner
	fields  fieldReader

	// partial is input that does not yet make a row. It is scanned again once it reaches rescanAt bytes.
	partial  []byte
	rescanAt int
	charged  int64
	line     int64
	sent     int64
	// header starts each shard's input in every round.
	header      []byte
	headerLines int
	wantsHeader bool
	ended       bool

	// numbered are rows before the held ones, whose defaults are on their way.
	held, numbered heldRows
	// widened is the last row with the FixedValues before it, and records are rows on their way to the Stage.
	widened, records []byte

	// originals are for errors. rekeyed says that some row has been given another key.
	originals originals
	rekeyed   bool

	lanes []lane
	// drawing, unless nil, is the lane whose rows draw in this round.
	drawing *lane
	// unsent counts the bytes in all lanes while no round is open.
	unsent int
	// inRound counts those of the present round.
	inRound      int
	open, copied bool
}

// lane is one shard's share of the current round.
type lane struct {
	data    []byte
	started bool
	lines   lineMap
}

// NewRouter returns a Router that sends rows to target.
func NewRouter(config Config, target Target) (*Router, error) {
	r := &Router{config: config, target: target, lanes: make([]lane, config.Ranges.Len())}
	format := &r.config.Format
	r.wantsHeader = format.Header || format.Kind == Binary
	charset, err := charsetOf(format.Encoding)
	if format.Kind == Binary {
		charset, err = utf8, nil
	}
	if charset != utf8 && (!isASCII([]byte(format.Null)) || format.Default != nil && !isASCII([]byte(*format.Default))) {
		err = unconvertible("a NULL or DEFAULT marker")
	}
	r.scanner, r.fields = lineScanner{format: format, charset: charset}, fieldReader{format: format, charset: charset}
	for _, value := range config.FixedValues {
		err = cmp.Or(err, r.checkWritable(value))
	}
	return r, err
}

func unconvertible(what string) error {
	return sqlerr.Unsupported("Convert the input to UTF8.", "COPY across shards in this encoding cannot take %s that is not ASCII", what)
}

// Write takes the next piece of input.
func (r *Router) Write(data []byte) error {
	if len(r.partial) > 0 {
		if err := r.charge(len(r.partial) + len(data)); err != nil {
			return r.reject(err, r.line+1)
		}
		if r.partial = append(r.partial, data...); len(r.partial) < r.rescanAt {
			return nil
		}
		data = r.partial
	}
	rest, err := r.scan(data, false)
	if len(rest) > MaxRow {
		return r.reject(sqlerr.New(sqlerr.CodeLimit, "a row of COPY input is longer than %d bytes", MaxRow), r.line+1)
	}
	if len(rest) < len(data) && cap(r.partial) > longRow {
		r.partial = nil
	}
	// Waiting for twice as much keeps the work on a long row linear.
	r.partial, r.rescanAt = append(r.partial[:0], rest...), min(2*len(rest), MaxRow)
	if refusal := r.charge(len(rest)); refusal != nil && err == nil {
		return r.reject(refusal, r.line+1)
	}
	return err
}

// charge pays for so much input that makes no row yet, and for its copy on the way to a shard.
func (r *Router) charge(size int) *sqlerr.Error {
	wanted := 2 * int64(size)
	if size < longRow {
		wanted = 0
	}
	if wanted == r.charged || r.config.Charge == nil {
		return nil
	}
	err := r.config.Charge(wanted - r.charged)
	if err == nil {
		r.charged = wanted
	}
	return err
}

// Release gives back what was charged. It follows Close, or an error.
func (r *Router) Release() {
	r.partial = nil
	_ = r.charge(0) // giving back never fails
}

// Close ends the input and the last round.
func (r *Router) Close() error {
	if _, err := r.scan(r.partial, true); err != nil {
		return err
	}
	if r.wantsHeader && r.config.Format.Kind != Binary { // PostgreSQL takes empty input for an empty header
		if err := r.takeHeader(nil, row{}); err != nil {
			return err
		}
	}
	return r.finish()
}

// Sent returns how many rows the Target has been given.
func (r *Router) Sent() int64 { return r.sent }

func (r *Router) finish() error {
	if err := r.release(); err != nil {
		return err
	}
	if err := r.unstage(); err != nil {
		return err
	}
	if !r.open && !r.copied && r.unsent == 0 {
		// PostgreSQL still has to check the options, the header and the role's rights.
		r.start(&r.lanes[0])
	}
	return r.endRound()
}

// scan routes the whole rows in b, and returns the rest.
func (r *Router) scan(b []byte, eof bool) (rest []byte, err error) {
	for len(b) > 0 && !r.ended {
		style := r.scanner.style
		found, err := r.nextRow(b, eof)
		if err != nil {
			return nil, r.reject(err, r.line+int64(found.lines(style)))
		}
		if found.size == 0 {
			return b, nil
		}
		data := b[:found.size]
		b, r.ended = b[found.size:], found.final
		if r.wantsHeader {
			err = r.takeHeader(data, found)
		} else {
			r.line += int64(found.lines(style))
			err = r.route(data, found)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func (r *Router) nextRow(b []byte, eof bool) (row, error) {
	switch {
	case r.config.Format.Kind != Binary:
		return r.scanner.next(b, eof)
	case r.wantsHeader:
		return binaryHeader(b, eof), nil
	}
	return binaryRow(b, r.config.Columns, eof)
}

func (r *Router) takeHeader(data []byte, found row) error {
	r.wantsHeader = false
	if r.config.Format.Kind != Binary {
		r.headerLines = found.lines(undecided)
		r.line = int64(r.headerLines)
		r.originals.add(r.line, headOf(data, found))
		for _, name := range slices.Concat(r.config.Fixed, r.config.Filled) {
			if err := r.checkWritable([]byte(name)); err != nil {
				return err
			}
			r.header = append(r.fields.appendField(r.header, []byte(name)), r.config.Format.Delimiter)
		}
	}
	r.header = append(r.header, data...)
	return nil
}

// reject reports an error found here, unless a shard finds one in an earlier row.
func (r *Router) reject(cause error, line int64) error {
	if !r.wantsHeader {
		if err := r.finish(); err != nil {
			return err
		}
	}
	e := sqlerr.From(cause)
	e.Where = fmt.Sprintf("COPY %s, line %d", r.config.Table, line)
	return e
}

func (r *Router) route(data []byte, found row) error {
	if found.final && found.body == 0 {
		if r.config.Format.Kind != Binary || bytes.HasPrefix(data, []byte{0xff, 0xff}) {
			return nil
		}
		if len(data) < 2 {
			return r.hold(data, heldRow{row: found})
		}
	}
	for _, n := range r.config.Checked {
		f, _ := r.fields.read(data[:found.body], n)
		if err := r.config.Check(n, f.value); err != nil {
			return r.reject(err, r.line)
		}
	}
	found.draws = r.config.AllDraw || slices.ContainsFunc(r.config.Drawn, func(n int) bool {
		f, _ := r.fields.read(data[:found.body], n)
		return f.isDefault
	})
	filled := len(r.config.Filled) > 0
	if r.config.KeyField < 0 && filled {
		return r.hold(data, heldRow{row: found, need: needsDefaults, filled: true})
	}
	if r.config.KeyField < 0 {
		return r.send(shardkey.NullHash, data, r.originalOf(data, found, false), found, r.line)
	}
	key, ok := r.fields.read(data[:found.body], r.config.KeyField)
	hash, need := shardkey.NullHash, needsNothing
	switch {
	case !ok:
	case key.isDefault && !r.config.KeyHasDefault:
	case key.isDefault:
		need = needsDefaults
	case r.scanner.charset != utf8 && !isASCII(data[key.start:key.end]):
		if r.config.Format.Kind == Text && hasHighEscape(data[key.start:key.end]) {
			return r.reject(unconvertible("an escape within a shard key"), r.line)
		}
		need = needsKey
	default:
		if hash, ok = r.config.Key.Hash(shardkey.Value{Data: key.value, Binary: r.config.Format.Kind == Binary}); !ok {
			need = needsKey
		}
	}
	if need != needsNothing || filled || len(r.held.rows) > 0 {
		return r.hold(data, heldRow{row: found, need: need, hash: hash, key: key, filled: filled})
	}
	return r.send(hash, data, r.originalOf(data, found, false), found, r.line)
}

func (r *Router) start(l *lane) {
	l.started, l.lines, l.data = true, lineMap{}, append(l.data[:0], r.header...)
	if r.headerLines > 0 {
		l.lines.add(int64(r.headerLines), r.headerLines, len(r.header))
	}
}

// send gives a row, which ends on this line of the input, to the shard of its hash. Original is from originalOf.
func (r *Router) send(hash uint64, data, original []byte, found row, line int64) error {
	if r.config.Stage != nil {
		return r.stage(hash, data, original, found, line)
	}
	if original != nil {
		r.originals.add(line, original)
	}
	if r.config.Fixed != nil {
		r.widened = r.prepend(r.widened[:0], data, r.config.FixedValues)
		data = r.widened
	}
	r.sent++
	shard := r.config.Ranges.Shard(hash)
	l := &r.lanes[shard]
	if found.draws {
		if err := r.passTurn(l); err != nil {
			return err
		}
	}
	if !l.started {
		r.start(l)
	}
	style := r.scanner.style
	if l.lines.local == 0 {
		style = undecided
	}
	l.lines.add(line, found.lines(style), len(data))
	if l.data = append(l.data, data...); r.config.Routed != nil {
		r.config.Routed(shard)
	}
	if r.inRound += len(data); r.config.Portion > 0 && r.inRound >= r.config.Portion {
		return r.endRound()
	}
	if !r.open {
		if r.unsent += len(data); r.unsent < smallInput {
			return nil
		}
		return r.openRound(true)
	}
	if len(l.data) < chunkSize {
		return nil
	}
	return r.flush(shard)
}

// passTurn lets a lane's rows draw, once those of any other have.
func (r *Router) passTurn(l *lane) (err error) {
	if r.drawing != nil && r.drawing != l {
		if err = r.config.Unordered; err == nil {
			err = r.endRound()
		}
	}
	r.drawing = l
	return err
}

func (r *Router) flush(shard int) error {
	l := &r.lanes[shard]
	data := l.data
	if l.data = l.data[:0]; len(data) == 0 {
		return nil
	} else if len(data) > longRow {
		l.data = nil
	}
	return r.target.Write(shard, data)
}

func (r *Router) openRound(everywhere bool) error {
	var shards []int
	for i := range r.lanes {
		if everywhere && !r.lanes[i].started {
			r.start(&r.lanes[i])
		}
		if r.lanes[i].started {
			shards = append(shards, i)
		}
	}
	if len(shards) == 0 {
		return nil
	}
	r.open, r.copied, r.unsent = true, true, 0
	return r.target.Open(shards)
}

func (r *Router) endRound() error {
	if !r.open {
		if err := r.openRound(false); err != nil || !r.open {
			return err
		}
	}
	for i := range r.lanes {
		if err := r.flush(i); err != nil {
			return err
		}
		r.lanes[i].started = false
	}
	r.open, r.drawing, r.inRound = false, nil, 0
	return r.target.Close()
}
