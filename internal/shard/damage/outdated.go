package damage

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// findNewer answers a question that has outlines. A page that cannot be read shows nothing.
func (t *Tracker) findNewer(file bounds.File, q PageQuestion) (wal.LSN, error) {
	if len(q.Have) > chunkPages {
		return 0, fs.ErrInvalid
	}
	opened, err := t.data.Open(file.String())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer opened.Close()
	content := make([]byte, len(q.Have)*bounds.PageSize)
	n, err := opened.ReadAt(content, int64(q.Page)*bounds.PageSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	for i, theirs := range q.Have[:n/bounds.PageSize] {
		page := bounds.Page(content[i*bounds.PageSize:][:bounds.PageSize])
		if theirs.Lacks(page.Outline(), q.Since.LSN) && page.IsReadable(file.Block(q.Page+i), t.options.HasChecksums) {
			return page.Position(), nil
		}
	}
	return 0, nil
}

// compare takes pages that were read after a checkpoint. It condemns the member if all that answer have one of them newer.
func (t *Tracker) compare(ctx context.Context, file bounds.File, first int, pages []bounds.Page, redo wal.LSN) (answered bool, _ error) {
	have := make([]bounds.Outline, len(pages))
	for i, page := range pages {
		have[i] = page.Outline()
	}
	if !slices.ContainsFunc(have, func(o bounds.Outline) bool { return o.Position != 0 }) {
		return true, nil
	}
	q := PageQuestion{File: file.String(), Page: first, Have: have}
	t.withSet(func() {
		q.Since = wal.Position{System: t.log.History.System, Timeline: t.log.History.TimelineAt(redo - 1), LSN: redo}
	})
	answers, _ := t.options.AskOthers(q)
	if len(answers) == 0 || slices.Min(answers) == 0 {
		return len(answers) > 0, nil
	}
	for i := range have {
		q.Page, q.Have = first+i, have[i:i+1]
		if answers, _ = t.options.AskOthers(q); len(answers) == 0 {
			return false, nil
		} else if slices.Min(answers) == 0 {
			continue
		}
		err := t.convict(ctx, file, func() (*bounds.Loss, error) {
			if now, err := t.readPage(file, first+i); err != nil || now.Outline() != have[i] {
				return nil, nil // it has been written or removed since
			}
			return bounds.Outdated(file, first+i), nil
		})
		if err != nil {
			return false, err
		}
	}
	return true, nil
}
