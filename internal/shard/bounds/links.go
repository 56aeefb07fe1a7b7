package bounds

import (
	"maps"
	"math/bits"

	"github.com/sluicedb/sluice/internal/wal"
)

// An SP-GiST build leaves some pages as zeros, so no read shows a lost one. At its end it logs all pages that are not
// zeros, in full batches but for the last. A page that it has lost is thus one that another links to, and that has no image.

const (
	batchPages = 32
	// fixedPages are the first one and the two roots.
	fixedPages = 3
)

// links is what such a build has logged so far. Its maps have a bit for each block.
type links struct {
	// xid is zero if the build is concurrent.
	xid            uint32
	linked, logged map[int]uint64
}

// judgeLinks takes each of a primary's own records.
func (s *Set) judgeLinks(r *wal.Record) (loss *Loss) {
	s.eachEnded(r, len(s.links), func(xid uint32) {
		maps.DeleteFunc(s.links, func(key File, l *links) bool {
			if l.xid == xid && !r.Aborts() && loss == nil {
				loss = l.judge(key)
			}
			return l.xid == xid
		})
	})
	if len(r.Blocks) == 0 || r.Blocks[0].Fork != 0 || gradeOf(r, &r.Blocks[0]) != imaged {
		return loss
	}
	first := &r.Blocks[0]
	key, ok := keyOf(first.Relation)
	if begins := ok && len(r.Blocks) > 1 && first.Number < fixedPages; begins && isOfSPGiST(first.Expanded()) {
		s.links[key] = &links{r.Xid, map[int]uint64{0: 1<<fixedPages - 1}, map[int]uint64{}}
	}
	l := s.links[key]
	if l == nil {
		return nil
	}
	for i := range r.Blocks {
		setBit(l.logged, int(r.Blocks[i].Number))
		eachLink(r.Blocks[i].Expanded(), func(block int) { setBit(l.linked, block) })
	}
	if len(r.Blocks) == batchPages {
		return nil
	}
	delete(s.links, key)
	return l.judge(key)
}

func setBit(blocks map[int]uint64, block int) { blocks[block/64] |= 1 << (block % 64) }

func (l *links) judge(key File) *Loss {
	for word, linked := range l.linked {
		if lost := linked &^ l.logged[word]; lost != 0 {
			file, page := FileOf(key.Relation(), uint32(word*64+bits.TrailingZeros64(lost)))
			return &Loss{File: file, Page: page, how: "was lost while its index was built"}
		}
	}
	return nil
}

// isOfSPGiST takes an image, which lacks the page's free space.
func isOfSPGiST(image Page) bool {
	const specialSize, id = 8, 0xFF82
	return len(image) >= headerSize+specialSize && image.field(specialAt) == PageSize-specialSize && image.field(len(image)-2) == id
}

// eachLink visits the blocks that an image's live inner tuples point to.
func eachLink(image Page, visit func(block int)) {
	const metaOrLeaf, tupleHeader, nodeHeader, sizeMask, live = 1 | 4, 8, 8, 0x1FFF, 0
	if !isOfSPGiST(image) || image.field(len(image)-8)&metaOrLeaf != 0 {
		return
	}
	hole := PageSize - len(image)
	image.hasPointer(func(state, offset int) bool {
		at := offset - hole
		if state != normalPointer || at < headerSize || at+tupleHeader > len(image) || image[at]&3 != live {
			return false
		}
		nodes := image.field(at) >> 3
		for at += tupleHeader + image.field(at+2); nodes > 0 && at+nodeHeader <= len(image); nodes-- {
			if isLinked := image.field(at+4) != 0; isLinked {
				visit(image.field(at)<<16 | image.field(at+2))
			}
			at += image.field(at+6) & sizeMask
		}
		return false
	})
}
