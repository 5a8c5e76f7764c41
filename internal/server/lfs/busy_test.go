package lfs

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/server/reply"
)

func TestStockClientRepeatsABatchThatMeetsABusyServer(t *testing.T) {
	installed.Need(t, "git-lfs")
	t.Parallel()
	var batches atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/objects/batch") {
			http.NotFound(w, r)
			return
		}
		x := &exchange{Handler: &Handler{Log: slog.New(slog.DiscardHandler)}, w: reply.NewWriter(w), r: r}
		switch batches.Add(1) {
		case 1: // There is no memory for its body.
			r.Body = io.NopCloser(iotest.ErrReader(cost.ErrBusy))
			x.fail(x.batch())
		case 2: // It is cut off.
			ctx, cut := context.WithCancelCause(r.Context())
			cut(cost.ErrBusy)
			x.r = r.WithContext(ctx)
			x.fail(ctx.Err())
		default: // The server has the object.
			request, err := readBatch(r.Body)
			if err != nil {
				t.Error(err)
				return
			}
			_ = x.w.JSON(http.StatusOK, mediaType, batchAnswer{Objects: []objectAnswer{{pointer: request.Objects[0]}}})
		}
	}))
	defer server.Close()
	work := gittest.New(t)
	work.Git("lfs", "install", "--local")
	work.Git("lfs", "track", "*.bin")
	work.Commit(map[string]string{"a.bin": strings.Repeat("a", 100)})
	work.Git("remote", "add", "origin", server.URL+"/acme/web.git")
	work.Git("lfs", "push", "--all", "origin")
	if got := batches.Load(); got != 3 {
		t.Errorf("%d batches were sent, want 3", got)
	}
}
