// Package long keeps the longest tests out of an everyday run.
package long

import (
	"flag"
	"os"
	"testing"
)

// Test skips a test, unless KEDGE_TEST_LONG is true, as it is in CI, or -run has chosen it.
func Test(t testing.TB) {
	t.Helper()
	if os.Getenv("KEDGE_TEST_LONG") != "true" && flag.Lookup("test.run").Value.String() == "" {
		t.Skip("takes long; set KEDGE_TEST_LONG=true, or name it with -run")
	}
}
