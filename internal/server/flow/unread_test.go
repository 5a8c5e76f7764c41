package flow

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// refusedUnread is a query for which the site refuses a request, and reads none of its body.
const refusedUnread = "as=ann&refuse"

func (s *site) beginChunks(size int) client {
	return s.dial(post(refusedUnread, "Transfer-Encoding: chunked") + fmt.Sprintf("%x\r\n%s\r\n", size, strings.Repeat("x", size)))
}

func TestRefusalSaysWhetherItsConnectionCloses(t *testing.T) {
	onSite(t, func(s *site) {
		short := s.dial(post(refusedUnread, "Content-Length: 3") + "abc")
		long := s.begin(refusedUnread, fmt.Sprint("Content-Length: ", maxDrainBytes+1))
		streamed := s.beginChunks(maxDrainBytes + 2*freeWriteBytes)
		for c, closes := range map[client]bool{short: false, long: true, streamed: true} {
			response, err := http.ReadResponse(c.in, nil)
			if err != nil || response.StatusCode != http.StatusTeapot || response.Close != closes {
				t.Errorf("got %+v, %v; want a refusal whose Close is %t", response, err, closes)
			}
		}
		io.WriteString(short, post("as=ann"))
		s.expect("the next request", short, http.StatusOK)
		s.pass(time.Second)
	})
}

// A socket that is closed with bytes unread sends a reset, which can destroy the answer.
func TestRefusedStreamIsClosedInStages(t *testing.T) {
	onSite(t, func(s *site) {
		c := s.beginChunks(maxDrainBytes + 2*freeWriteBytes)
		s.expect("a refusal", c, http.StatusTeapot)
		if _, err := c.in.ReadByte(); err != io.EOF {
			t.Errorf("after the refusal came %v, want the end", err)
		}
		if _, err := io.WriteString(c, "1\r\nx\r\n"); err != nil {
			t.Errorf("the socket was closed before the client could stop sending: %v", err)
		}
		s.pass(time.Second)
		if _, err := io.WriteString(c, "1\r\nx\r\n"); err == nil {
			t.Error("the socket is still open a second later")
		}
	})
}
