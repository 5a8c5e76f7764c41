package admin

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

func TestPushThatIsRefusedInAnOutageIsTriedAgain(t *testing.T) {
	for cause, want := range map[error]bool{bucket.ErrUnavailable: true, bucket.ErrNoWrites: true, wal.ErrVersion: false} {
		if err := fmt.Errorf("%w: refs/heads/main: %s", errRefused, replica.Explain(cause)); isTransient(err) != want {
			t.Errorf("%v; want another attempt: %t", err, want)
		}
	}
}
