//go:build !amd64

package bounds

func mix(sums *[len(lanes)]uint32, rows []byte) { mixPlainly(sums, rows) }
