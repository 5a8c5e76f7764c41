// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import (
	"errors"
	"strings"
	"testing"
)

// Shows ends a test of the bug that NAME.md in journal/bugs/open describes. The test passes the bug's symptom, and no other
// failure, or nil if there was none. While the bug shows, the test is skipped with that message. Once it does not, the test fails,
// so that it becomes an ordinary one and the README's known issues lose a line.
func Shows(t testing.TB, name string, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatalf("the known bug %s no longer shows: assert the right behaviour, and update the README and the journal", name)
	}
	t.Skipf("expected failure, see journal/bugs/open/%s.md: %v", name, wrong)
}

// ShowsIf is Shows for a symptom that the test has looked for.
func ShowsIf(t testing.TB, name string, shows bool, symptom string) {
	t.Helper()
	var wrong error
	if shows {
		wrong = errors.New(symptom)
	}
	Shows(t, name, wrong)
}

// ShowsAs is Shows for the error of a step that can fail in many ways. Only one that has the words is the bug.
func ShowsAs(t testing.TB, name string, err error, words string) {
	t.Helper()
	if err != nil && !strings.Contains(err.Error(), words) {
		t.Fatalf("the known bug %s says %q, and this is another failure: %v", name, words, err)
	}
	Shows(t, name, err)
}
