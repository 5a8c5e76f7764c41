package standin

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
)

const maxControlBytes = 64 << 10

// An endpoint is one call of the control API. It returns what to send as JSON.
type endpoint func(*http.Request) (any, error)

// done is the result of a call that has nothing to report.
type done struct{}

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	result, err := e(r)
	switch {
	case errors.Is(err, errNoSuchFault):
		http.Error(w, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadRequest)
	default:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(result) // fails only if the caller has left
	}
}

func (s *Store) controlAPI() http.Handler {
	mux := http.NewServeMux()
	route := func(method, path string, e endpoint) { mux.Handle(method+" "+control.Root+path, e) }
	route("GET", "health", func(*http.Request) (any, error) { return done{}, nil })
	route("GET", "latency", func(*http.Request) (any, error) { return s.latency.Load(), nil })
	route("PUT", "latency", s.putLatency)
	route("GET", "limits", func(*http.Request) (any, error) { return s.limits.get(), nil })
	route("PUT", "limits", s.putLimits)
	route("GET", "faults", func(*http.Request) (any, error) { return s.faults.list(), nil })
	route("POST", "faults", s.postFault)
	route("DELETE", "faults", s.deleteFaults)
	route("GET", "faults/{id}", s.getFault)
	route("DELETE", "faults/{id}", s.deleteFault)
	route("GET", "stats", func(*http.Request) (any, error) { return s.stats.snapshot(), nil })
	route("GET", "slow-writes", s.getSlowWrites)
	route("PUT", "watch", func(r *http.Request) (any, error) { return done{}, s.stats.watch(r.FormValue("prefix")) })
	route("GET", "usage", func(r *http.Request) (any, error) { return s.disk.usage(r.FormValue("prefix")) })
	return mux
}

func decodeJSON[T any](r *http.Request) (T, error) {
	var value T
	decoder := json.NewDecoder(io.LimitReader(r.Body, maxControlBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&value)
	return value, err
}

func (s *Store) putLatency(r *http.Request) (any, error) {
	latency, err := decodeJSON[control.Latency](r)
	if err = cmp.Or(err, latency.Validate()); err != nil {
		return nil, err
	}
	s.latency.Store(&latency)
	return latency, nil
}

func (s *Store) putLimits(r *http.Request) (any, error) {
	limits, err := decodeJSON[control.Limits](r)
	if err != nil {
		return nil, err
	}
	return limits, s.limits.set(limits)
}

func (s *Store) getSlowWrites(r *http.Request) (any, error) {
	since, err := strconv.ParseInt(cmp.Or(r.FormValue("since"), "0"), 10, 64)
	return s.slowWrites.since(time.Unix(since, 0)), err
}

func (s *Store) postFault(r *http.Request) (any, error) {
	spec, err := decodeJSON[control.Fault](r)
	if err != nil {
		return nil, err
	}
	return s.faults.add(spec)
}

func (s *Store) getFault(r *http.Request) (any, error) {
	id, idErr := strconv.Atoi(r.PathValue("id"))
	n, err := strconv.Atoi(cmp.Or(r.FormValue("struck"), "0"))
	if err = cmp.Or(idErr, err); err != nil {
		return nil, err
	}
	return s.faults.await(r.Context(), control.FaultID(id), n)
}

// deleteFault accepts a fault that is already gone, as all are after a restart.
func (s *Store) deleteFault(r *http.Request) (any, error) {
	id, err := strconv.Atoi(r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	s.faults.remove(func(other control.FaultID) bool { return other == control.FaultID(id) })
	return done{}, nil
}

func (s *Store) deleteFaults(*http.Request) (any, error) {
	s.faults.remove(func(control.FaultID) bool { return true })
	return done{}, nil
}
