package smarthttp

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
)

// A relayed push carries the id of its entry, so it applies at most once however
// many servers are given it. A warm server that fails reports nothing, and the push
// goes to the next. That one is told that it is a repeat, and then refuses only with
// the log's verdict: a refusal of its own would not stop the earlier attempt.
const (
	pushIDHeader = "Kedge-Push-Id"
	repeatHeader = "Kedge-Push-Repeated"
)

// assignPushID gives the push its id, and flushes the answer's headers before it is relayed.
func (x *exchange) assignPushID() error {
	position, err := x.caller.Position(x.ctx)
	if err != nil {
		return err
	}
	x.r.Header.Set(pushIDHeader, fmt.Sprintf("%d %s", position, wal.NewNonce()))
	return x.w.flush()
}

// pushID returns the id that the request was given, if any. A client can set the
// header too, so the id is hashed with the caller and the updates. It then cannot
// collide with any other entry, or reveal that entry's verdict.
func (x *exchange) pushID(updates []wal.Update) (id wal.EntryID, err error) {
	header := x.r.Header.Get(pushIDHeader)
	if header == "" {
		return id, nil
	}
	var nonce []byte
	if _, err := fmt.Sscanf(header, "%d %x", &id.Stamp, &nonce); err != nil || len(nonce) != len(id.Nonce) {
		return id, badRequest("malformed %s", pushIDHeader)
	}
	hash := sha256.New()
	fmt.Fprintf(hash, "%x %q", nonce, x.caller.Actor())
	for _, u := range updates {
		fmt.Fprintf(hash, " %s %s %q", u.Old, u.New, u.Name)
	}
	id.Nonce = wal.Nonce(hash.Sum(nil))
	return id, nil
}

// firstCommands returns the commands that are in the first bytes of a push.
func (x *exchange) firstCommands(start io.Reader) *commands {
	body, err := x.decodePush(start)
	if err != nil {
		return new(commands)
	}
	c, _ := readCommands(io.LimitReader(body, maxLightPushBytes)) // Those before an error will do.
	return c
}

// refuseUnrelayed refuses a push that could not be kept, in a report, since Git
// does not show the body of a failed POST.
func (x *exchange) refuseUnrelayed(c *commands, err error) error {
	_, _ = io.CopyN(io.Discard, x.r.Body, maxDrainBytes)
	if len(c.updates) == 0 || !x.mayRefuse(err) {
		return err
	}
	report := &report{w: x.w, sideband: c.wants("side-band-64k")}
	return report.refuse(c, x.refusal(c, err, report))
}

// relayPush passes on a warm server's progress as it comes, but its report only
// when that is whole, so until then another server can take over.
func (x *exchange) relayPush(peer cluster.Member, body *scratch.Spool) error {
	ctx, cancel := context.WithCancel(x.ctx)
	defer cancel()
	defer x.caller.Warmup().Watch(peer, cancel)()
	timeout := relayTimeout + time.Duration(body.Len()/(relayBytesPerSecond/1000))*time.Millisecond
	stuck := time.AfterFunc(timeout, cancel)
	defer stuck.Stop()
	answer, err := x.ask(ctx, peer, body)
	x.r.Header.Set(repeatHeader, "true")
	if err != nil {
		return errGone
	}
	defer answer.Close()
	var report []byte
	for packets := pktline.NewReader(bufio.NewReader(answer)); ; {
		switch kind, data, err := packets.Next(); {
		case errors.Is(err, io.EOF):
			_, err = x.w.Write(report)
			return err
		case err != nil:
			return errGone
		case kind != pktline.KindData:
			report = append(report, pktline.Flush...)
		case len(data) == 1 || (len(data) > 1 && pktline.Band(data[0]) == pktline.BandProgress):
			if len(data) > 1 { // A keep-alive is no sign of progress.
				stuck.Reset(timeout)
			}
			if _, err := x.w.Write(pktline.Append(nil, data)); err != nil {
				return err
			}
			x.w.Flush()
		default:
			report = pktline.Append(report, data)
		}
	}
}
