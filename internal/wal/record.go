package wal

// Relation names the files of a table or an index.
type Relation struct{ Space, Database, Number uint32 }

// RelationAt reads one as the log holds it, in 12 bytes.
func RelationAt(b []byte) Relation {
	return Relation{order.Uint32(b), order.Uint32(b[4:]), order.Uint32(b[8:])}
}

// Bytes is the reverse of RelationAt.
func (r Relation) Bytes() []byte {
	return order.AppendUint32(order.AppendUint32(order.AppendUint32(nil, r.Space), r.Database), r.Number)
}

// Block is a page to which a record refers.
type Block struct {
	Relation
	// ID tells the block's part in the record.
	ID uint8
	// Fork is zero for the relation's own data, and not for its maps.
	Fork   uint8
	Number uint32
	// Anew says that replay makes the page without reading it.
	Anew bool
	// Restored says that replay replaces the page by an image, and Holed that this leaves out the page's free space.
	Restored, Holed bool
	// Image begins as the page did before the record gave it its position. It is nil if it is compressed.
	Image []byte
	// ImageSize is what the image takes in the log.
	ImageSize int

	dataSize int
	// packed is the image if it has a compression.
	compression uint8
	packed      []byte
}

// Record is a verified record.
type Record struct {
	// End is the position that the record gives to its pages.
	Start, End    LSN
	Manager, Info uint8
	// Xid is the transaction that wrote it, or zero.
	Xid    uint32
	Blocks []Block
	// Data is what concerns no block. It and the images are nil if they lie beyond what the Scanner keeps.
	Data []byte
}

// PostgreSQL's numbers for its resource managers.
const (
	LogManager = iota
	TransactionManager
	StorageManager
	CommitLogManager
	DatabaseManager
	_
	MultiXactManager
	_
	StandbyManager
	Heap2Manager
	HeapManager
	BTreeManager
	HashManager
	GINManager
	GiSTManager
	SequenceManager
	SPGiSTManager
	BRINManager
	_
	_
	// GenericManager logs the pages of extensions' indexes.
	GenericManager
)

const keptBytes = 512 << 10

// fields reads a record's headers. Beyond their end it gives zeros.
type fields []byte

func (f *fields) take(n int) []byte {
	if len(*f) < n {
		*f = nil
		return make([]byte, n)
	}
	taken := (*f)[:n]
	*f = (*f)[n:]
	return taken
}

func (f *fields) byte() uint8 { return f.take(1)[0] }
func (f *fields) short() int  { return int(order.Uint16(f.take(2))) }

// decode follows PostgreSQL's DecodeXLogRecord, the same in 15 to 18. Kept is the record's beginning.
func (r *Record) decode(start, end LSN, kept []byte) {
	const shortData, longData, origin, topTransaction = 255, 254, 253, 252
	*r = Record{Start: start, End: end, Xid: order.Uint32(kept[recordXid:]), Manager: kept[recordManager], Info: kept[recordInfo] & 0xf0, Blocks: r.Blocks[:0]}
	f, unkept := fields(kept[recordHeader:]), int(order.Uint32(kept))-len(kept)
	var relation Relation
	var blockBytes, dataSize int
	for len(f) > 0 && dataSize == 0 && len(f)+unkept > blockBytes {
		switch id := f.byte(); id {
		case shortData:
			dataSize = int(f.byte())
		case longData:
			dataSize = int(order.Uint32(f.take(4)))
		case origin:
			f.take(2)
		case topTransaction:
			f.take(4)
		default:
			b := f.block(id, relation)
			relation, blockBytes = b.Relation, blockBytes+b.ImageSize+b.dataSize
			r.Blocks = append(r.Blocks, b)
		}
	}
	for i := range r.Blocks {
		b := &r.Blocks[i]
		switch {
		case b.ImageSize == 0 || b.ImageSize > len(f):
		case b.compression == 0:
			b.Image = f[:b.ImageSize]
		default:
			b.packed = f[:b.ImageSize]
		}
		f = f[min(b.ImageSize+b.dataSize, len(f)):]
	}
	if unkept == 0 {
		r.Data = f
	}
}

func (f *fields) block(id uint8, last Relation) Block {
	const forkMask, hasImage, willInit, sameRelation = 0x0f, 0x10, 0x40, 0x80
	const hasHole, applies = 0x01, 0x02
	flags := f.byte()
	b := Block{Relation: last, ID: id, Fork: flags & forkMask, Anew: flags&willInit != 0, dataSize: f.short()}
	if flags&hasImage != 0 {
		b.ImageSize = f.short()
		f.short() // where the hole is
		info := f.byte()
		b.Restored, b.Holed, b.compression = info&applies != 0, info&hasHole != 0, info&(byPGLZ|byLZ4|byZstd)
		if b.Holed && b.compression != 0 {
			f.short() // its length
		}
	}
	if flags&sameRelation == 0 {
		b.Relation = RelationAt(f.take(12))
	}
	b.Number = order.Uint32(f.take(4))
	return b
}
