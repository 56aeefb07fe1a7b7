package cores

// braced is how many threads Brace gives at least. A gateway that fitted one has twice the sessions to serve, and their logins.
const braced = 4

// Brace is Spread for a load that is known to be rising, and does not wait for a period's measurements to show that.
func Brace() {
	Spread()
	if !mu.TryLock() {
		return
	}
	defer mu.Unlock()
	if threads == nil || threads.now >= min(braced, threads.most) {
		return
	}
	threads.now, threads.calm = min(braced, threads.most), 0
	setThreads(threads.now)
	if seated != nil {
		sitDown()
	}
}
