package e2e

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// The request's last line is held back, so that the server gets to it only in the drain, as one that is behind does.
func TestDrainAnswersARequestThatItHadNotYetRead(t *testing.T) {
	t.Parallel()
	s := testcluster.Start(t, testcluster.Config{}).Servers[0]
	conn, err := net.Dial("tcp", s.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: kedge\r\n"); err != nil {
		t.Fatal(err)
	}
	s.Signal(syscall.SIGTERM)
	testcluster.Eventually(t, "the server takes no more connections", func() bool {
		other, err := net.Dial("tcp", s.Address)
		if err == nil {
			other.Close()
		}
		return err != nil
	})
	_, _ = io.WriteString(conn, "\r\n") // If it fails, so does the read.
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil {
		answer.Body.Close()
	}
	knownbug.Shows(t, "drain-drops-unread", err)
}
