package txn

import "cmp"

// Pay applies the additions that the transaction owes. It comes before a session takes or releases a lock of its own.
func (t *Txn) Pay() error {
	if err := t.payIf(t.core.Owes, t.core.Pay); err != nil {
		return t.fail(err)
	}
	return nil
}

func (t *Txn) payIf(due func() bool, pay func()) error {
	var pays bool
	err := t.start(func() {
		if pays = due(); pays {
			pay()
		}
	})
	if !pays {
		return err
	}
	return cmp.Or(err, t.result())
}
