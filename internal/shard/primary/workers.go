package primary

// maxSpare is the most idle workers that are kept.
const maxSpare = 256

// task is work that may block.
type task interface {
	// work is called without t.mu, and returns with it held.
	work()
}

// workers are goroutines whose stacks have already grown. One that has finished a task
// takes the next that its own results gave rise to, which saves waking another. They need t.mu.
type workers struct {
	ready []task
	spare []chan task // most recently used last
}

// unlock releases t.mu, after handing out the tasks that have become ready.
func (t *term) unlock() {
	w := &t.workers
	for _, next := range w.ready {
		if n := len(w.spare); n > 0 {
			w.spare[n-1] <- next
			w.spare = w.spare[:n-1]
		} else {
			go t.work(next)
		}
	}
	clear(w.ready)
	w.ready = w.ready[:0]
	for _, b := range t.finished {
		spareBranches.Put(b)
	}
	clear(t.finished)
	t.finished = t.finished[:0]
	t.leaseSeen = false
	t.mu.Unlock()
}

func (t *term) work(next task) {
	w, inbox := &t.workers, make(chan task, 1)
	for next != nil {
		next.work()
		next = nil
		if n := len(w.ready); n > 0 {
			next, w.ready[n-1] = w.ready[n-1], nil
			w.ready = w.ready[:n-1]
		}
		waits := next == nil && len(w.spare) < maxSpare && t.ctx.Err() == nil
		if waits {
			w.spare = append(w.spare, inbox)
		}
		t.unlock()
		if waits {
			next = <-inbox
		}
	}
}

func (w *workers) dismiss() {
	for _, inbox := range w.spare {
		close(inbox)
	}
	w.spare = nil
}
