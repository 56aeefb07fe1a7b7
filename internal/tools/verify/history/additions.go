package history

func (c *checker) checkAdditions() {
	for _, t := range c.Txns {
		for _, s := range t.Statements {
			if s.Surplus == nil {
				continue
			}
			if c.Examined[Additions]++; *s.Surplus != 0 {
				c.broke(Additions, t, "%v found a till with %+d beyond its slips", t, *s.Surplus)
			}
		}
	}
}
