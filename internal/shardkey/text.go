package shardkey

// Text returns what Hash is the hash of. It declines where Hash does, and for NULL.
func (t Type) Text(v Value) (text string, ok bool) {
	if v.Data == nil {
		return "", false
	}
	canonical, ok := t.canonical(nil, v)
	return string(canonical), ok
}
