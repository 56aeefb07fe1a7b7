package cores

import "time"

// Borrow runs f with up to so many more threads, and off any seats. That time counts toward no load.
func Borrow(more int, f func()) {
	mu.Lock()
	defer mu.Unlock()
	if threads == nil {
		f()
		return
	}
	if seated != nil {
		moveIfNew(All)
		defer sitDown()
	}
	setThreads(min(threads.now+more, threads.most))
	f()
	setThreads(threads.now)
	at := time.Since(started)
	due.Store(int64(at + period))
	last.renew(at, nested)
}
