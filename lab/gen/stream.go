package gen

import (
	"errors"
	"io"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/wire"
)

var errBrokenOff = errors.New("the answer was broken off")

// CheckArriving sends a request for f, and is Check of a pack that it does not keep. If the answer is broken
// off, err says why, and wrong is only about the part that came.
func (r *Repository) CheckArriving(s *client.Session, request client.Request, f Fetch) (wrong, err error) {
	var ids []wire.ID
	pack, sink := io.Pipe()
	indexed := make(chan struct{})
	go func() {
		defer close(indexed)
		known, held := holdings{index: r.index, tip: f.Want}, holdings{index: r.index, tip: f.Have, shallow: f.HaveShallow}
		ids, wrong = wire.IndexStream(pack, known.read, held.has)
		pack.CloseWithError(wrong)
	}()
	s.Pack = sink
	answer, err := s.Ask(nil, request)
	if err != nil {
		sink.CloseWithError(errBrokenOff)
	}
	sink.Close()
	<-indexed
	switch {
	case errors.Is(wrong, errBrokenOff):
		return nil, err
	case wrong != nil:
		return wrong, nil
	}
	return r.check(f, Answer(answer), func(wire.Held, *wire.Memo) ([]wire.ID, error) { return ids, nil }), nil
}
