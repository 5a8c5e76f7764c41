package maintain

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/replica"
)

// A prelude is a fetch's meter and its answer. It counts the steps of work before the pack's first byte.
type prelude struct {
	cost.Meter
	steps atomic.Int64
	ended atomic.Bool
}

func (p *prelude) Work(int64) error {
	if !p.ended.Load() {
		p.steps.Add(1)
	}
	return nil
}

func (p *prelude) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("PACK")) {
		p.ended.Store(true)
	}
	return len(data), nil
}

func (r *sealedRepo) stepsBeforeAClone(filter string) int64 {
	body := append(pktline.Append(nil, "command=fetch\n"), pktline.Delim...)
	for _, line := range []string{"ofs-delta", "want " + r.main.id.String(), "filter " + filter, "done"} {
		body = pktline.Append(body, line+"\n")
	}
	request := must(upload.ReadRequest(bytes.NewReader(append(body, pktline.Flush...)), 2))
	uploads, opened := upload.NewServer(r.TempDir(), 64<<20), r.replicas.Open(r.repo)
	defer uploads.Close()
	defer opened.Close()
	p := &prelude{Meter: cost.Of(r.Context())}
	ctx := cost.With(r.Context(), p)
	must(0, opened.WithSnapshot(ctx, opened.Confirm, func() bool { return true }, func(snap *replica.Snapshot) error {
		return uploads.Serve(ctx, p, served{snap, ctx}, request, snap.UploadCache())
	}))
	return p.steps.Load()
}

// Both filters let the same objects through, and only the first joins segments.
func TestCloneWithAnyFilterBeginsAsSoon(t *testing.T) {
	var usual, other int64
	withSegments(t, func(_ *world, r *sealedRepo) {
		r.withLongHistory()
		r.growSealed(300, 500)
		usual, other = r.stepsBeforeAClone("blob:none"), r.stepsBeforeAClone("blob:limit=1")
	})
	knownbug.ShowsIf(t, "reads-that-use-no-segments", other > 2*usual, fmt.Sprintf("it began after %d steps, and with blob:none after %d", other, usual))
}
