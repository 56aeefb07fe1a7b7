package postgres

// JudgeRead takes what PostgreSQL is reading into its shared memory.
func (t *tracker) JudgeRead(name string, offset int64, asked int, got []byte) error { return nil }

// JudgeLength takes a way to measure a file.
func (t *tracker) JudgeLength(name string, size func() (int64, error)) error { return nil }
