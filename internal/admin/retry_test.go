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

func TestHostThatBreaksOffCountsAsDown(t *testing.T) {
	for said, want := range map[string]bool{
		"error: RPC failed; curl 18 transfer closed with outstanding read data remaining\nfatal: early EOF": true,
		"fatal: unable to access 'http://host/a.git/': Empty reply from server":                             true,
		"fetch-pack: unexpected disconnect while reading sideband packet":                                   true,
		"error: RPC failed; HTTP 502 curl 22 The requested URL returned error: 502":                         true,
		"error: RPC failed; HTTP 403 curl 22 The requested URL returned error: 403":                         false,
		"fatal: Authentication failed for 'http://host/a.git/'":                                             false,
		"fatal: repository 'http://host/a.git/' not found":                                                  false,
	} {
		if got := isHostDown(&gitError{said: said}); got != want {
			t.Errorf("%q: the host counts as down: %t; want %t", said, got, want)
		}
	}
}
