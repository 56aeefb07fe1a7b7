package testcluster

import "testing"

// KnownBug marks a test as expected to fail. docs/known-issues.md lists the bug under name, and shown says whether the
// test has just seen it. The test fails once the bug stops showing, so that the mark and that line go too.
// A failure on the way to that point is an ordinary one.
func KnownBug(t testing.TB, name string, shown bool) {
	t.Helper()
	if !shown {
		t.Fatalf("the known bug %s did not show: if it is fixed, assert the right result and take it out of the known issues", name)
	}
	t.Logf("expected failure: %s", name)
}
