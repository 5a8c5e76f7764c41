// Package installed skips the tests that need a program which is not installed.
package installed

import (
	"os"
	"os/exec"
	"testing"
)

// Need skips a test unless each program, given by its name or path, is installed.
func Need(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			Missing(t, "%s is not installed", name)
		}
	}
}

// Missing ends a test for want of something that can be installed.
//
// With KEDGE_TEST_ALL_CLIENTS set, the test fails, so that it is not skipped unseen. That is off because not every
// machine has all the programs. Set it where they are installed, as CI does. See journal/bugs/fixed/tests-skip-in-silence.md.
func Missing(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("KEDGE_TEST_ALL_CLIENTS") != "" {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}
