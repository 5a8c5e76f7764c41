// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import (
	"fmt"
	"strings"
	"testing"
)

// ShowsIf ends a test of the bug that NAME.md in journal/bugs/open describes. The test says whether it has seen the bug's symptom,
// and reports any other failure itself. While the bug shows, the test is skipped. Once it does not, the test fails,
// so that it becomes an ordinary one and the README's known issues lose a line.
func ShowsIf(t testing.TB, name string, shows bool, symptom string) {
	t.Helper()
	if !shows {
		t.Fatalf("the known bug %s no longer shows (%s): assert the right behaviour, and update the README and the journal", name, symptom)
	}
	t.Skipf("expected failure, see journal/bugs/open/%s.md: %s", name, symptom)
}

// ShowsAs is ShowsIf for the error of a step that can fail in many ways. Only one that has the words is the bug.
func ShowsAs(t testing.TB, name string, err error, words string) {
	t.Helper()
	if err != nil && !strings.Contains(err.Error(), words) {
		t.Fatalf("the known bug %s says %q, and this is another failure: %v", name, words, err)
	}
	ShowsIf(t, name, err != nil, fmt.Sprint(err))
}
