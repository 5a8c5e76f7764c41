package smarthttp

import (
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/repo/push"
)

// keepAliveGap is how often a waiting client, and any proxy, is sent a packet.
const keepAliveGap = 2 * time.Second

// A report writes the answer to a push: progress, keep-alives and the status of each
// ref. Once keepAlive has been called, nothing else may write to the answer.
type report struct {
	sideband bool

	mu      sync.Mutex
	w       *answer
	timer   *time.Timer
	stopped bool
	// held puts the headers off, and due says that they were to be sent meanwhile.
	held, due bool
}

// begin sends the headers.
func (r *report) begin() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held {
		r.due = true
		return nil
	}
	return r.w.flush()
}

// release ends the hold on the headers.
func (r *report) release() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = false
	if !r.due {
		return nil
	}
	return r.w.flush()
}

// keepAlive sends empty packets, from when the answer begins until stop.
func (r *report) keepAlive() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.timer = time.AfterFunc(keepAliveGap, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.stopped {
			return
		}
		if r.w.begun && r.sideband {
			_, _ = r.w.Write([]byte(pktline.KeepAlive))
			r.w.Flush()
		}
		r.timer.Reset(keepAliveGap)
	})
}

func (r *report) stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopped = true
	if r.timer != nil {
		r.timer.Stop()
	}
}

// say shows text to the person who is pushing, if their client can.
func (r *report) say(text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sideband {
		_, _ = r.w.Write(pktline.AppendBand(nil, pktline.BandProgress, text))
		r.w.Flush()
	}
}

// abort gives the client a message in place of a report.
func (r *report) abort(message string) {
	r.stop()
	if r.sideband {
		_, _ = r.w.Write(pktline.AppendBand(nil, pktline.BandError, message+"\n"))
	} else {
		r.w.sendError(message)
	}
}

func (r *report) progress(c *commands) func(string) {
	if c.wants("quiet") {
		return nil
	}
	return r.say
}

func (r *report) accept(c *commands) error {
	status := pktline.Append(nil, "unpack ok\n")
	for _, u := range c.updates {
		status = pktline.Append(status, "ok "+u.Name+"\n")
	}
	return r.finish(c, status)
}

func (r *report) refuse(c *commands, refusal *push.Refusal) error {
	reason, unpack := oneLine(refusal.Reason), "ok"
	if refusal.BadPack {
		unpack = reason
	}
	status := pktline.Appendf(nil, "unpack %s\n", unpack)
	for i, u := range c.updates {
		why := reason
		if refusal.Update != push.AllUpdates && refusal.Update != i {
			why = "atomic push failed"
		}
		status = pktline.Appendf(status, "ng %s %s\n", u.Name, why)
	}
	if !c.wants("report-status") {
		return refusal // To such a client, any complete answer means success.
	}
	return r.finish(c, status)
}

func (r *report) finish(c *commands, status []byte) error {
	r.stop()
	status = append(status, pktline.Flush...)
	if !c.wants("report-status") {
		status = nil
	}
	if r.sideband {
		status = append(pktline.AppendBand(nil, pktline.BandData, status), pktline.Flush...)
	}
	_, err := r.w.Write(status)
	return err
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }
