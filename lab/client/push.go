package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"kedge.dev/kedge/lab/wire"
)

const (
	receivePack = "git-receive-pack"
	// Git asks for report-status-v2 if it is offered, which differs only for
	// refs that a hook has rewritten.
	pushCapabilities = "\x00 report-status side-band-64k quiet object-format=" + wire.ObjectFormat + " agent=" + agent
	// postBufferBytes is the size above which git streams a push.
	postBufferBytes = 1 << 20
)

// ErrPartlyAccepted is a report that accepts some updates and refuses others.
var ErrPartlyAccepted = errors.New("the push was partly accepted")

// An Update moves a ref. A zero Old creates it; a zero New deletes it.
type Update struct {
	Ref      string
	Old, New wire.ID
}

// ListForPush is the first half of git push.
func (s *Session) ListForPush(visit Visitor) error {
	if err := s.discover(receivePack, http.Header{}); err != nil {
		return err
	}
	return s.charged(visit, func(visit Visitor) error {
		return readAdvertisement(s.packets, func(line []byte) error {
			if bytes.Contains(line, []byte(" capabilities^{}\x00")) { // A repository that has no hash yet gives the zeros of SHA-1.
				line = append([]byte(wire.ID{}.String()), line[max(bytes.IndexByte(line, ' '), 0):]...)
			}
			return visitRef(line, 0, visit)
		})
	})
}

// Push is the second half of git push. Pack is empty if all updates delete.
func (s *Session) Push(updates []Update, pack []byte) error {
	commands := appendUpdates(nil, updates, s.PushOptions...)
	if len(commands)+len(pack) <= postBufferBytes {
		return s.send(updates, bytes.NewReader(append(commands, pack...)))
	}
	// Git cannot send a streamed body twice, so it tries its credentials first.
	if err := s.post(receivePack, http.Header{}, strings.NewReader(wire.Flush)); err != nil {
		return err
	}
	return s.send(updates, io.MultiReader(bytes.NewReader(commands), bytes.NewReader(pack))) // of unknown length: chunked
}

// PushUnlisted streams a push without asking for a listing first. It is for
// loading data, where the old values are known. WritePack may be nil.
func (r Remote) PushUnlisted(ctx context.Context, updates []Update, writePack func(io.Writer) error, options ...string) error {
	s := r.Open(ctx)
	defer s.Close()
	s.challenged = true
	var body io.Reader = bytes.NewReader(appendUpdates(nil, updates, options...))
	if writePack != nil {
		pack := stream(writePack)
		defer pack.Close()
		body = io.MultiReader(body, pack)
	}
	return s.send(updates, body)
}

// PushOnArrival is PushUnlisted for Kedge alone. The push is bound when it arrives, and is never doubted as a late copy.
func (r Remote) PushOnArrival(ctx context.Context, updates []Update, writePack func(io.Writer) error, options ...string) error {
	r.URL += "/~"
	return r.PushUnlisted(ctx, updates, writePack, options...)
}

// stream returns what write writes. Closing it makes the writes fail.
func stream(write func(io.Writer) error) *io.PipeReader {
	r, w := io.Pipe()
	go func() { w.CloseWithError(write(w)) }()
	return r
}

func appendUpdates(dst []byte, updates []Update, options ...string) []byte {
	capabilities := pushCapabilities
	if len(options) > 0 {
		capabilities += " push-options"
	}
	for _, u := range updates {
		dst = wire.AppendPacket(dst, u.Old.String()+" "+u.New.String()+" "+u.Ref+capabilities)
		capabilities = ""
	}
	if len(options) > 0 {
		dst = append(dst, wire.Flush...)
	}
	for _, option := range options {
		dst = wire.AppendPacket(dst, option)
	}
	return append(dst, wire.Flush...)
}

// send posts a push, and succeeds if the server reports "ok" for every update.
func (s *Session) send(updates []Update, body io.Reader) error {
	if err := s.post(receivePack, http.Header{}, body); err != nil {
		return err
	}
	report, err := readBands(s.packets, nil, nil, nil)
	if err != nil {
		return err
	}
	return checkReport(bufio.NewReaderSize(bytes.NewReader(report), len(report)), updates)
}

func checkReport(report *bufio.Reader, updates []Update) error {
	accepted := make(map[string]bool, len(updates))
	var reasons []string
	err := readLines(report, func(line []byte) error {
		switch word, rest, _ := strings.Cut(string(line), " "); {
		case word == "ok":
			accepted[rest] = true
		case word == "ng", word == "unpack" && rest != "ok":
			reasons = append(reasons, rest)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if reason := strings.Join(reasons, "; "); reasons != nil && len(accepted) > 0 {
		return fmt.Errorf("%w: %s", ErrPartlyAccepted, reason)
	} else if reasons != nil {
		return &RefusedError{Message: reason, Reported: true}
	}
	for _, u := range updates {
		if !accepted[u.Ref] {
			return fmt.Errorf("the report does not mention %s", u.Ref)
		}
	}
	return nil
}
