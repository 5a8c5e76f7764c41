package standin

import (
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
)

// serveS3 receives one request, applies limits and faults, executes it and replies.
func (s *Store) serveS3(w http.ResponseWriter, r *http.Request) {
	pace := s.limits.newPace(r.Context())
	began, body := time.Now(), &timedReader{Reader: pace(r.Body)}
	if answer, ok := noRules(r); ok && s.upstream == nil {
		answer.send(w, pace)
		return
	}
	req, err := parseRequest(r)
	if err == nil {
		err = verified(r.Header, body, func(body io.Reader) error { return s.receive(req, body, r.ContentLength) })
		defer s.disk.discard(req.content)
	}
	if err != nil {
		errorReply(err).send(w, pace)
		return
	}
	if s.upstream == nil {
		req.onDisk = time.Since(began) - body.took
	}
	s.stats.add(req, control.Counts{Requests: 1, BytesIn: max(r.ContentLength, 0)})

	if !s.limits.admit(req) {
		s.stats.add(req, control.Counts{SlowDowns: 1})
		sleep(r.Context(), s.drawLatency(control.Get))
		errorReply(errSlowDown).send(w, pace)
		return
	}
	answer, ok := s.performWithFault(s.faults.choose(req), req, w, r)
	defer answer.spans.close()
	if slices.Contains(control.Writes, req.op) {
		s.slowWrites.add(control.Write{
			Began: began, Op: req.op, Key: req.path(), Bytes: max(r.ContentLength, 0),
			Took: control.Duration(time.Since(began) - body.took), Disk: control.Duration(req.onDisk),
		})
	}
	if !ok || answer.status == errNoAnswer.status {
		hangUp(w)
		return
	}
	// Count first, so that whoever has the reply finds it in the statistics.
	s.stats.add(req, control.Counts{BytesOut: answer.size()})
	if unsent := answer.size() - answer.send(w, pace); unsent > 0 {
		s.stats.add(req, control.Counts{BytesOut: -unsent})
	}
}

// noRules answers a question about a bucket's versioning or lifecycle rules. It has neither.
func noRules(r *http.Request) (reply, bool) {
	switch query := strings.TrimSuffix(r.URL.RawQuery, "="); {
	case r.Method == http.MethodGet && query == "versioning":
		return reply{status: http.StatusOK, data: []byte("<VersioningConfiguration/>")}, true
	case r.Method == http.MethodGet && query == "lifecycle":
		return errorReply(newError(http.StatusNotFound, "NoSuchLifecycleConfiguration", "The bucket has no rules.")), true
	}
	return reply{}, false
}

func (s *Store) receive(req *request, body io.Reader, size int64) error {
	if s.upstream != nil {
		return req.receive(body)
	}
	return s.disk.receive(req, body, size)
}

var refusals = map[control.Kind]error{
	control.Error:    errInternal,
	control.Throttle: errSlowDown,
	control.Conflict: errConflict,
	control.Quota:    errQuota,
	control.BareTags: errPrecondition,
}

// performWithFault runs req under the fault f, and reports whether to send the reply.
// A wait that comes before the request's effect ends early only if the store
// stops; one that comes after, also if the client leaves.
func (s *Store) performWithFault(f *fault, req *request, w http.ResponseWriter, r *http.Request) (reply, bool) {
	latency, delay := s.drawLatency(req.op), time.Duration(f.Delay)
	if f == noFault {
		return s.perform(req, latency), true
	}
	if f.Kind == control.LoseReply || f.Kind == control.HoldReply {
		answer := s.perform(req, latency)
		s.faults.strike(f, req)
		if f.Kind == control.HoldReply {
			return answer, f.awaitRemoval(r.Context())
		}
		sleep(r.Context(), delay)
		return answer, false
	}

	s.faults.strike(f, req)
	if refusal := refusals[f.Kind]; refusal != nil {
		return errorReply(refusal), sleep(r.Context(), latency)
	}
	switch f.Kind {
	case control.LoserError:
		answer := s.perform(req, latency)
		if answer.status == http.StatusPreconditionFailed {
			answer = errorReply(errInternal)
		}
		return answer, true
	case control.KeepUpload:
		req.keepUpload = true
		return s.perform(req, latency), true
	case control.Hang:
		f.awaitRemoval(r.Context())
	case control.Slow:
		return s.perform(req, latency+delay), true
	case control.Late:
		hangUp(w)
		if sleep(s.running, delay) {
			return s.perform(req, 0), false
		}
	case control.Hold:
		defer f.held.Done()
		if f.awaitRemoval(s.running) {
			return s.perform(req, latency), true
		}
	}
	return reply{}, false
}

func (s *Store) drawLatency(op control.Op) time.Duration {
	l := s.latency.Load()
	latency := l.Write
	if slices.Contains(control.Reads, op) {
		latency = l.Read
	}
	if rand.Float64() < l.TailFraction {
		return time.Duration(float64(latency) * l.TailFactor)
	}
	return time.Duration(latency)
}

// perform gives req its effect and returns when latency has passed. The effect
// comes at a random point, so that requests overtake each other as they do in
// a real store, but in the first half, which leaves the rest for an fsync.
func (s *Store) perform(req *request, latency time.Duration) reply {
	due := time.Now().Add(latency)
	execute := func() (reply, error) { return s.execute(req) }
	if req.op == control.Swap && s.limits.get().Conflicts {
		var leave func()
		execute, leave = s.overlaps.enter(req.path(), due, execute)
		defer leave()
	}
	sleep(s.running, rand.N(latency/2+1))
	began := time.Now()
	answer, err := execute()
	req.onDisk += time.Since(began)
	if err != nil {
		answer = errorReply(err)
	}
	sleepUntil(s.running, due)
	return answer
}

func (s *Store) execute(req *request) (reply, error) {
	if s.upstream != nil {
		return s.upstream.execute(s.running, req)
	}
	return s.disk.execute(req)
}

func (d *disk) execute(req *request) (reply, error) {
	switch req.op {
	case control.Get, control.Head:
		return d.read(req)
	case control.List:
		if req.query.Has("uploads") {
			return d.listUploads(req)
		}
		return d.listObjects(req)
	case control.Put, control.Swap:
		return d.put(req)
	case control.Delete:
		return d.delete(req)
	case control.Begin:
		return d.beginUpload(req)
	case control.Part:
		return d.putPart(req)
	case control.Complete:
		return d.completeUpload(req)
	case control.Abort:
		return d.abortUpload(req)
	}
	return reply{}, errNotImplemented
}

// hangUp closes the connection, if it is still open, without a byte of reply.
func hangUp(w http.ResponseWriter) {
	if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
		_ = conn.Close() // there is no one to tell
	}
}
