package physical

// Output says how the shards' rows become the client's. By default they are concatenated, and their counts added.
type Output struct {
	// Order, if set, merges the shards' sorted rows.
	Order []SortKey
	// Distinct keeps one of the rows that Order takes for equal.
	Distinct bool
	// Hidden is how many columns at the end of each row exist only for
	// Order. Ask for them in binary format, and keep them from the client.
	Hidden int
	// Offset and Limit, if set, apply to the combined rows. They are integers, and NULL means none.
	Offset, Limit *Value
	// CopyOut is set if the step is a COPY TO STDOUT, whose header and trailer the client must get only once.
	CopyOut *CopyFormat
	// Encode is set if the step is a SELECT whose rows the client must get as COPY data. Ask
	// for binary columns if the format is Binary, and else for text.
	Encode *CopyEncoding
}

// SortKey is a column to merge by. A hidden one is int2, int4, int8, float4, float8, numeric, bool, date, time,
// timestamp, timestamptz, uuid, bytea, or text to be compared bytewise. A visible one is an integer or such text.
type SortKey struct {
	Column                 int
	Type                   uint32
	Descending, NullsFirst bool
}

// CopyEncoding says how to write rows as COPY data.
type CopyEncoding struct {
	CopyFormat
	// Names are the columns' names, and ForceQuote says which are always quoted.
	Names      []string
	ForceQuote []bool
}

// CopyFormat holds COPY's options, with PostgreSQL's defaults filled in.
type CopyFormat struct {
	CSV, Binary bool
	// Header is set for HEADER and HEADER MATCH, and MatchHeader for the latter.
	Header, MatchHeader      bool
	Delimiter, Quote, Escape byte
	Null                     string
	// Default is the field that stands for a column's default, if there is one.
	Default *string
	// Encoding is empty for the client's encoding.
	Encoding string
	// ForceNull and ForceNotNull say whether those options cover the shard key.
	ForceNull, ForceNotNull bool
}
