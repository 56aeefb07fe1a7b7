package history

func (c *checker) checkKeys() {
	for _, t := range c.Txns {
		for _, s := range t.Statements {
			if s.Breaches == nil {
				continue
			}
			if c.Examined[Keys]++; *s.Breaches != 0 {
				c.broke(Keys, t, "%v found %d duplicates, orphans, unbalanced legs or rows that a lookup misses", t, *s.Breaches)
			}
		}
	}
}
