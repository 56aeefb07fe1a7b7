package postgres

import (
	"errors"
	"strings"
	"testing"
)

func TestExitsAreJudgedByTheirCause(t *testing.T) {
	for lines, isDamage := range map[string]bool{
		`7|startup|FATAL:  53100: could not extend file "base/5/9": wrote only 4096 of 8192 bytes at block 3`:                                                              false,
		"7|startup|FATAL:  XX000: could not access status of transaction 9\n7|startup|DETAIL:  Could not write to file \"pg_xact/0000\" at offset 0: Disk quota exceeded.": false,
		`7|startup|PANIC:  XX000: invalid max offset number`:                                                                                                               true,
		"7|client backend|PANIC:  XX000: relation mapping file \"global/pg_filenode.map\" contains incorrect checksum\n" +
			"7|client backend|LOCATION:  read_relmap_file, relmapper.c:836": true,
	} {
		r := &logReader{changed: make(chan struct{})}
		for line := range strings.SplitSeq(lines, "\n") {
			r.read(line, new(relay))
		}
		if err := r.exitReason(); errors.Is(err, ErrDamaged) != isDamage {
			t.Errorf("%s gave: %v", lines, err)
		}
	}
}
