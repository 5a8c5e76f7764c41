package replica_test

import (
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/replica"
)

func TestFullDiskIsExplainedWithoutItsPath(t *testing.T) {
	for _, errno := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG} {
		err := fmt.Errorf("fold acme/web: %w", &fs.PathError{Op: "write", Path: "/private/scratch", Err: errno})
		if said := replica.Explain(err); !strings.Contains(said, "disk") || strings.Contains(said, "private") {
			t.Errorf("%v is explained as %q", err, said)
		}
		if said := replica.Explain(fmt.Errorf("%w: %w", bucket.ErrNoWrites, err)); !strings.Contains(said, "storage") {
			t.Errorf("%v in a folder store is explained as %q", err, said)
		}
	}
}
