package bounds

import "hash/crc32"

// A flipped bit can also give a log's page an entry too many, or a wrong one. A page's seal says what else is known of it.
// In the commit log it is zero or hasAllCommits. For multixacts it has a count of first entries, and their checksum.

const hasAllCommits = 1

func sealedEntries(seal uint64) int { return int(seal >> 32) }

// sealOf takes a page of multixacts. A group's four bytes of flags come before its members, so an unfinished one's are taken by themselves.
func (k kind) sealOf(content []byte, entries int) uint64 {
	sum := crc32.Checksum(content[:4*entries], castagnoli)
	if k == multiMembers {
		group, rest := entries/4*20, entries%4
		sum = crc32.Update(crc32.Checksum(content[:group+rest], castagnoli), castagnoli, content[group+4:][:4*rest])
	}
	return uint64(entries)<<32 | uint64(sum)
}

func (s *Set) fitsSeal(f File, page int, content []byte) bool {
	switch seal := s.tables[f].word(page*f.kind.stride() + 1); {
	case seal == 0:
		return true
	case f.kind == commitLog:
		return s.knowsAllCommits(f, page, content)
	default:
		return seal == f.kind.sealOf(content, min(sealedEntries(seal), int(f.kind.entries())))
	}
}

func (s *Set) knowsAllCommits(f File, page int, content []byte) bool {
	t, first := s.tables[f], page*commitLog.stride()+pageWords
	for word := range commitLog.stride() - pageWords {
		if unknown := commitLog.present(content, word) &^ t.word(first+word); unknown != 0 && unknown&^s.foreseen[f.entry(page, word, 1)/64] != 0 {
			return false
		}
	}
	return true
}

// seal takes a page whose entries before next have just been learned. A gap among multixacts may still be filled, so the seal ends there.
func (s *Set) seal(f File, page int, content []byte, next uint32) {
	t, first := s.table(f), page*f.kind.stride()
	if f.kind == commitLog {
		if s.knowsAllCommits(f, page, content) {
			s.put(t, first+1, hasAllCommits)
		}
		return
	}
	entries := 0
	for ; entries < int(f.kind.entries()); entries++ {
		entry := f.entry(page, 0, 1) + uint32(entries)
		if isGap := entry != 0 && t.word(first+pageWords+entries/64)>>(entries%64)&1 == 0; isGap || int32(entry-next) >= 0 {
			break
		}
	}
	s.put(t, first+1, max(t.word(first+1), f.kind.sealOf(content, entries)))
	if entries == int(f.kind.entries()) {
		s.forgetRecent(t, page)
	}
}
