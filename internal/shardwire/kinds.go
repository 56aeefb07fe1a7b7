package shardwire

// Each type here answers one question about a statement. What conflicts with what is in lockmode.go.

// Proof says how much of an Access is complete. Each kind includes those before it.
type Proof byte

const (
	// Unproved may do anything that its Effect allows.
	Unproved Proof = iota
	// Shares keeps nobody from a whole table, and its Locks, Seizes and Removes are complete.
	Shares
	// Lockless takes no advisory lock, and no other that only PostgreSQL could tell of. Its Draws is right.
	Lockless
	// Proved has complete Keys and sets of tables. It locks whole tables only if its Mode says so.
	Proved
	// Shallow uses no table through its code, or through anything else that it sets off.
	Shallow
)

// Shares reports whether a has that Proof or a better one.
func (a *Access) Shares() bool { return a.Proof >= Shares }

// Lockless reports whether a has that Proof or a better one.
func (a *Access) Lockless() bool { return a.Proof >= Lockless }

// Proved reports whether a has that Proof or a better one.
func (a *Access) Proved() bool { return a.Proof >= Proved }

// Sight says whether a snapshot decides what a statement does. Each kind needs less than those before it.
type Sight byte

const (
	// Searches depends on its snapshot.
	Searches Sight = iota
	// Blind has no snapshot decide its result, nor what anything that it sets off does: INSERT of plain values,
	// COPY FROM, DDL, LOCK, a call that only takes a lock, a step over gathered or locked rows. It counts without Proved too.
	Blind
	// Advises takes advisory locks, and leaves nothing else in its transaction.
	Advises
)

// Blind reports whether a needs no snapshot.
func (a *Access) Blind() bool { return a.Sight >= Blind }

// Grip is how a statement stands to the Row that it names.
type Grip byte

const (
	// Pointed reads and changes no other row, and assigns no column of the
	// unique key that names it. Checking a foreign key does not count as reading.
	Pointed Grip = 1 << iota
	// LocksRow waits for the row's exclusive lock, and holds that if it finds the row.
	LocksRow
	// Pinned depends on nothing but a row that it has locked.
	Pinned = Pointed | LocksRow
)

// Pointed reports whether a stays on its Row.
func (a *Access) Pointed() bool { return a.Grip&Pointed != 0 }

// Addition says whether a statement commutes with others on its row. Each kind includes those before it.
type Addition byte

const (
	// Adds only adds to the row's additive columns, so its result depends on nothing but the row's existence.
	Adds Addition = iota + 1
	// Owed marks the trial or the payment of such an addition. It need not see others' additions.
	Owed
)

// Owed reports whether a is that of a trial or a payment.
func (a *Access) Owed() bool { return a.Addition == Owed }

// Waits has the ways in which a statement waits for more or less than its sets of tables tell.
type Waits byte

const (
	// Skips marks SKIP LOCKED and NOWAIT.
	Skips Waits = 1 << iota
	// Probes may check another unique key than the one that names Row, and so learn of other rows.
	Probes
	// Settles may run the checks that earlier statements have deferred, and so wait for the keys that those stored.
	Settles
	// Nests may take keys in a subtransaction of its own, even if it has NoCode.
	Nests
	// Undoes may lock any row or key by dynamic SQL, and give that up again by a handler's rollback.
	Undoes
)

// Has reports whether w has any of those ways.
func (w Waits) Has(ways Waits) bool { return w&ways != 0 }

// Code is the kind of stored functions that a statement may run.
type Code byte

const (
	// AnyCode may run any whose plans can be kept.
	AnyCode Code = iota
	// Folds may also leave in a plan a result that can change, so that no plan may be used again.
	Folds
	// NoCode runs none at all.
	NoCode
)

// NoCode reports whether a runs no stored function.
func (a *Access) NoCode() bool { return a.Code == NoCode }

// Sequences has a statement's uses of sequences.
type Sequences byte

const (
	// Draws may call nextval or setval.
	Draws Sequences = 1 << iota
	// Recalls may call currval or lastval.
	Recalls
	// Forgets must recall only its own draws, since another shard may have drawn later than this one.
	Forgets
)

// Has reports whether s has any of those uses.
func (s Sequences) Has(uses Sequences) bool { return s&uses != 0 }

// DrawMadeWay is the reason of a Conflict whose statement has given up its backend, rather than wait longer for a value from shard 0.
const DrawMadeWay = "shard 0 is slow to give sequence values, and others need this backend"

// HomeLags is the reason of a Conflict whose branch has not prepared, because too many wait for its home already.
const HomeLags = "too many transactions are waiting for one shard to decide their commits"

// Draws reports whether a may call nextval or setval.
func (a *Access) Draws() bool { return a.Sequences.Has(Draws) }

// Care has what a statement is known to leave alone.
type Care byte

const (
	// Traceless leaves nothing on its backend that outlasts the transaction, except what its Sequences tell of.
	Traceless Care = 1 << iota
	// Sifted keeps away from the rows of other shards' keys, which a split leaves for a while.
	Sifted
	// Flat runs code that is all known, and has no handler. So that begins no subtransaction.
	Flat
	// Stores is the exception: it says that its code may store what is in no table, such as a large object.
	Stores
)

// Has reports whether c has all of other.
func (c Care) Has(other Care) bool { return c&other == other }

// If returns kind if the condition holds, and else the zero value.
func If[K Sight | Grip | Addition | Waits | Code | Sequences | Care | Flags](condition bool, kind K) K {
	if condition {
		return kind
	}
	return 0
}
