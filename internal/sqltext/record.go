package sqltext

// AnyWidth is for a record whose fields have not been counted. One without fields then reads as one NULL.
const AnyWidth = -1

// CutRecord reads what record_out writes.
func CutRecord(text string, width int) (values [][]byte, ok bool) {
	if len(text) < 2 || text[0] != '(' || text[len(text)-1] != ')' || width == 0 {
		return nil, text == "()"
	}
	var value []byte
	quoted := false
	for i := 1; i < len(text)-1; i++ {
		switch c := text[i]; {
		case c == '\\' || c == '"' && quoted && text[i+1] == '"':
			i++
			value = append(value, text[i])
		case c == '"':
			if quoted = !quoted; value == nil {
				value = []byte{}
			}
		case c == ',' && !quoted:
			values, value = append(values, value), nil
		default:
			value = append(value, c)
		}
	}
	return append(values, value), !quoted && (width == AnyWidth || len(values)+1 == width)
}
