// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import "testing"

// Shows ends a test of the bug that NAME.md in journal/bugs/open describes. The test passes what went wrong, or nil if
// nothing did. While the bug shows, the test is skipped with that message. Once it does not, the test fails,
// so that it becomes an ordinary one and the README's known issues lose a line.
func Shows(t testing.TB, name string, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatalf("the known bug %s no longer shows: assert the right behaviour, and update the README and the journal", name)
	}
	t.Skipf("expected failure, see journal/bugs/open/%s.md: %v", name, wrong)
}
