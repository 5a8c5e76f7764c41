package client

import "testing"

// On a starved machine, reading Git's output can take seconds after it has exited. A helper that outlives it does the same.
func TestOutputThatComesLateIsNoFailure(t *testing.T) {
	out, err := Git{Dir: t.TempDir()}.Run(t.Context(), "-c", "alias.late=!(sleep 2; echo done) &", "late")
	if out != "done" || err != nil {
		t.Errorf("got %q, %v; want the late output", out, err)
	}
}
