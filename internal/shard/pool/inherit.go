package pool

// Inherit takes over an idle backend that was started with the pool's settings, before the pool began.
// It must first answer, since it may have been ended meanwhile.
func (p *Pool) Inherit(b *Backend) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open == p.size {
		b.Close()
		return
	}
	p.open++
	p.busy++
	b.server, b.epoch, b.loans = p.server, p.epoch, 1
	go func() {
		if _, err := b.Run(); err != nil {
			b.Close()
		}
		p.Put(b)
	}()
}
