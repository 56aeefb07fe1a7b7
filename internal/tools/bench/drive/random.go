package drive

import "math"

// Mix scrambles its arguments into a number that is not negative. Loaded values
// come from it, so a check can work out what any row should hold.
func Mix(a, b int64) int64 {
	x := uint64(a)*0x9e3779b97f4a7c15 + uint64(b)*0xd1b54a32d192ed03 + 1
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return int64((x ^ x>>31) >> 5)
}

// Fraction maps a result of Mix evenly onto [0, 1).
func Fraction(mixed int64) float64 { return float64(mixed>>6) / (1 << 53) }

// Zipf draws ranks from 0, with rank r weighted by (r+1)^-exponent. The standard
// library's cannot take an exponent below 1.
type Zipf struct {
	n           int64
	power       float64 // 1 - exponent
	first, span float64
}

// NewZipf returns the distribution over n ranks, for an exponent from 0 to just under 1.
//
// The first rank has its exact weight. Each other has the integral over the
// unit around it, which is within 2% for the second and closer from there on.
func NewZipf(n int64, exponent float64) Zipf {
	power := 1 - exponent
	first := math.Pow(1.5, power) / power
	return Zipf{n, power, first, 1 + math.Pow(float64(n)+0.5, power)/power - first}
}

// Rank maps u, even on [0, 1), to a rank.
func (z Zipf) Rank(u float64) int64 {
	x := u*z.span - 1
	if x < 0 {
		return 0
	}
	return min(int64(math.Pow((x+z.first)*z.power, 1/z.power)-0.5), z.n-1)
}
