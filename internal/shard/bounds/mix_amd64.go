package bounds

import "golang.org/x/sys/cpu"

// mixWide is mixPlainly for eight lanes at a time, and at least one row.
//
//go:noescape
func mixWide(sums *[len(lanes)]uint32, rows []byte)

func mix(sums *[len(lanes)]uint32, rows []byte) {
	if cpu.X86.HasAVX2 {
		mixWide(sums, rows)
	} else {
		mixPlainly(sums, rows)
	}
}
