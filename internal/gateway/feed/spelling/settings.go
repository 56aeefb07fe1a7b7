package spelling

import (
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
)

// Setting decides the text of some built-in types.
type Setting struct {
	Name string
	// AsCaptured matches the values under which that text is the one that pg_sluice.capture writes.
	AsCaptured *regexp.Regexp
	Types      []uint32
}

const moneyOID, moneyArrayOID = 790, 791

var (
	zoned = []uint32{
		pgtype.TimestamptzOID, pgtype.TimestamptzArrayOID, pgtype.TstzrangeOID, pgtype.TstzrangeArrayOID, pgtype.TstzmultirangeOID, pgtype.TstzmultirangeArrayOID,
	}
	dated = slices.Concat(zoned, []uint32{
		pgtype.DateOID, pgtype.DateArrayOID, pgtype.DaterangeOID, pgtype.DaterangeArrayOID, pgtype.DatemultirangeOID, pgtype.DatemultirangeArrayOID,
		pgtype.TimestampOID, pgtype.TimestampArrayOID, pgtype.TsrangeOID, pgtype.TsrangeArrayOID, pgtype.TsmultirangeOID, pgtype.TsmultirangeArrayOID,
	})
)

// Settings are in the order of their names.
var Settings = []Setting{
	{"bytea_output", regexp.MustCompile(`^hex$`), []uint32{pgtype.ByteaOID, pgtype.ByteaArrayOID}},
	{"datestyle", regexp.MustCompile(`^ISO`), dated},
	{"intervalstyle", regexp.MustCompile(`^postgres$`), []uint32{pgtype.IntervalOID, pgtype.IntervalArrayOID}},
	{"lc_monetary", regexp.MustCompile(`^(C|C\..*|POSIX)$`), []uint32{moneyOID, moneyArrayOID}},
	{"timezone", regexp.MustCompile(`^(Etc/)?(UTC|GMT)$`), zoned},
}
