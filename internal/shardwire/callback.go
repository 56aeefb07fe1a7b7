package shardwire

import (
	"encoding/json"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// MaxAnswer is the most bytes of rows that stored code gets from one call, or from one shard for it.
const MaxAnswer = 64 << 20

// Nesting is the part that a statement has in the calls of stored code.
type Nesting struct {
	// MayCall lets its code call. It must be the last statement of a Request that says Keep and has Times.
	// Its rows then end with a Callback, and unless that says Ended its backend waits for a statement with a Reply.
	MayCall bool
	// Cued has its first function that may call, and the first triggers of its rows, wait in the same way.
	Cued bool
	// Posting, in its place, has the code post its calls.
	Posting Posting
	// Copies marks COPY FROM STDIN in place of CopiesIn. Input is then all its data.
	Copies bool
	Input  []byte
	// Reply, in place of SQL, has the innermost statement that waits go on. The savepoints that were set meanwhile are released.
	Reply []byte

	// Caller has the role and settings of the code that called for the statement. Foreign says that they are not the session's.
	Caller  Settings
	Foreign bool
	// Triggers is how many that code lies within. Only a Foreign statement is sure to be told.
	Triggers int
}

// MayCall reports whether s's code may call back.
func (s *Statement) MayCall() bool { return s.Nesting != nil && s.Nesting.MayCall }

// IsCalled reports whether stored code has called for s.
func (s *Statement) IsCalled() bool { return s.Nesting != nil && s.Nesting.Caller != "" }

// Resumes reports whether s is the rest of a statement that has called.
func (s *Statement) Resumes() bool { return s.Nesting != nil && len(s.Nesting.Reply) > 0 }

// Resumes reports whether r is that alone.
func (r *Request) Resumes() bool { return len(r.Statements) > 0 && r.Statements[0].Resumes() }

func appendNesting(b []byte, n *Nesting, texts *link.Texts) []byte {
	if n == nil {
		return appendNumbers(b, 0)
	}
	bits := uint64(1)
	for i, bit := range n.bits() {
		if *bit {
			bits |= 2 << i
		}
	}
	b = appendKnown(appendNumbers(b, bits, uint64(n.Triggers), uint64(n.Posting)), string(n.Caller), texts)
	b = texts.Lend(appendNumbers(b, uint64(len(n.Input))), n.Input)
	return texts.Lend(appendNumbers(b, uint64(len(n.Reply))), n.Reply)
}

func (d *decoder) nesting(texts link.Heard) *Nesting {
	bits := d.number()
	if bits == 0 {
		return nil
	}
	n := &Nesting{Triggers: int(d.number()), Posting: Posting(d.number()), Caller: Settings(d.known(texts)), Input: d.bytes(), Reply: d.bytes()}
	for i, bit := range n.bits() {
		*bit = bits&(2<<i) != 0
	}
	return n
}

func (n *Nesting) bits() [4]*bool { return [...]*bool{&n.MayCall, &n.Cued, &n.Copies, &n.Foreign} }

// Cue names the code that waits for its turn: a function that may call, or triggers.
type Cue string

// The cues, in the order in which a statement comes to them.
const (
	CueStart  Cue = "START"
	CueBefore Cue = "BEFORE"
	CueAfter  Cue = "AFTER"
	// CueCopy is at the start of a reference table's trigger that calls.
	CueCopy Cue = "COPY"
	// CueStatement is at the start of a statement-level trigger. If it is to act, a Reply's SQL is the secret that its calls must carry.
	CueStatement Cue = "STATEMENT"
	// CueExchange is between two steps of one statement. The rows and the tag that come with it are those of the first.
	// A Reply's Passes is 0 if what follows needs cues. That is the next step if it has Inputs, and else the statement's end.
	CueExchange Cue = "EXCHANGE"
	// For CueDeferred a Reply's Passes is the last Batch whose triggers may fire.
	CueDeferred Cue = "DEFERRED"
)

// CallbackType is that of the message in Rows that holds a Callback. PostgreSQL has none such.
const CallbackType = '?'

// Callback tells where a statement that MayCall has stopped: at its end, at a Cue, or else at a Call.
type Callback struct {
	Ended bool `json:",omitempty"`
	Cue   Cue  `json:",omitempty"`
	Call
	// Firing comes with CueStatement. With an empty Call it tells of a trigger that fires on this shard alone.
	Firing *Firing `json:",omitempty"`
	// Batch, for CueDeferred, tells when the trigger was queued; see pg_sluice.turn_of.
	Batch int64 `json:",omitempty"`
	// Row, for CueBefore, is how many of an insert's rows came before this one. Queued counts those that have queued AFTER triggers.
	Row, Queued int `json:",omitempty"`
	// Standing is that of the last Reply that no exception has undone since.
	Standing int64
	// Entered, unless zero, is the rank of the outermost block with a handler that the code has entered since then.
	// Blocks that were entered earlier, and do not rank below it, have ended.
	Entered int64 `json:",omitempty"`
	// Noted says that the shard has notes of keys, and Written that the statement has come to its AFTER triggers.
	Noted, Written bool `json:",omitempty"`
}

// Firing is a statement-level trigger that has begun on a shard.
type Firing struct {
	Schema, Table, Trigger string
	// Event tells apart those of one trigger in one statement.
	Event  string
	Before bool
	// Depth is the Triggers of its calls.
	Depth int
	// Rows has its transition tables by their names, each as the text of an array.
	Rows map[string]string
}

// Call is a statement that code wants run.
type Call struct {
	SQL    string    `json:",omitempty"`
	Types  []uint32  `json:",omitempty"`
	Values []*string `json:",omitempty"`
	// Want is a routine.Want.
	Want string `json:",omitempty"`
	// Steady says that the code reads by the snapshot of the statement that runs it.
	Steady bool `json:",omitempty"`
	// Triggers is pg_trigger_depth. InTrigger says that the calling statement has fired one of those.
	Triggers  int  `json:",omitempty"`
	InTrigger bool `json:",omitempty"`
	// Role is the current one. The code cannot forge that, as it can its statement and settings.
	Role string `json:",omitempty"`
	// Settings has names and values in turn.
	Settings []string `json:",omitempty"`
}

// Reply answers a Callback.
type Reply struct {
	// SQL gives a Call's rows, unless that has an Error.
	SQL   string        `json:",omitempty"`
	Error *sqlerr.Error `json:",omitempty"`
	// Passes is how many rows a Cue lets through, or -1 for all.
	Passes   int64
	Standing int64
	// Inputs, for CueExchange, is an array of arrays of text, as text.
	Inputs string `json:",omitempty"`
}

// Append adds c to some Rows.
func (c *Callback) Append(rows []byte) []byte {
	body, _ := json.Marshal(c) // strings and numbers always encode
	return pgwire.Append(rows, CallbackType, body)
}

// Encode returns r for Nesting.Reply.
func (r *Reply) Encode() []byte {
	body, _ := json.Marshal(r) // strings and numbers always encode
	return body
}
