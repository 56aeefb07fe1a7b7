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
	// Fork is zero for the relation's own data, and not for its maps.
	Fork   uint8
	Number uint32
	// Anew says that replay makes the page without reading it.
	Anew bool
	// Restored says that replay replaces the page by an image, and Holed that this leaves out the page's free space.
	Restored, Holed bool
	// Image begins as the page did before the record gave it its position. It is nil if it is compressed.
	Image []byte

	imageSize, dataSize int
	compressed          bool
}

// Record is a verified record.
type Record struct {
	Start         LSN
	Manager, Info uint8
	// Xid is the transaction that wrote it, or zero.
	Xid    uint32
	Blocks []Block
	// Data is what concerns no block. It and the images are nil if they lie beyond what the Scanner keeps.
	Data []byte
}

// TransactionManager logs the ends of transactions.
const TransactionManager = 1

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
func (r *Record) decode(start LSN, kept []byte) {
	const shortData, longData, origin, topTransaction = 255, 254, 253, 252
	*r = Record{Start: start, Xid: order.Uint32(kept[recordXid:]), Manager: kept[recordManager], Info: kept[recordInfo] & 0xf0, Blocks: r.Blocks[:0]}
	f, unkept := fields(kept[recordHeader:]), int(order.Uint32(kept))-len(kept)
	var relation Relation
	var blockBytes, dataSize int
	for len(f) > 0 && dataSize == 0 && len(f)+unkept > blockBytes {
		switch f.byte() {
		case shortData:
			dataSize = int(f.byte())
		case longData:
			dataSize = int(order.Uint32(f.take(4)))
		case origin:
			f.take(2)
		case topTransaction:
			f.take(4)
		default:
			b := f.block(relation)
			relation, blockBytes = b.Relation, blockBytes+b.imageSize+b.dataSize
			r.Blocks = append(r.Blocks, b)
		}
	}
	for i := range r.Blocks {
		b := &r.Blocks[i]
		if b.imageSize > 0 && !b.compressed && b.imageSize <= len(f) {
			b.Image = f[:b.imageSize]
		}
		f = f[min(b.imageSize+b.dataSize, len(f)):]
	}
	if unkept == 0 {
		r.Data = f
	}
}

func (f *fields) block(last Relation) Block {
	const forkMask, hasImage, willInit, sameRelation = 0x0f, 0x10, 0x40, 0x80
	const hasHole, applies, compressed = 0x01, 0x02, 0x1c
	flags := f.byte()
	b := Block{Relation: last, Fork: flags & forkMask, Anew: flags&willInit != 0, dataSize: f.short()}
	if flags&hasImage != 0 {
		b.imageSize = f.short()
		f.short() // where the hole is
		info := f.byte()
		b.Restored, b.Holed, b.compressed = info&applies != 0, info&hasHole != 0, info&compressed != 0
		if b.Holed && b.compressed {
			f.short() // its length
		}
	}
	if flags&sameRelation == 0 {
		b.Relation = RelationAt(f.take(12))
	}
	b.Number = order.Uint32(f.take(4))
	return b
}
