package lfs

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestStopBindsOneTokenAndLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Handler{Bucket: buckettest.NewMemory()}
		with := func(token string) *exchange {
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
			r.SetBasicAuth("", token)
			return &exchange{Handler: h, r: r, repo: "acme/web"}
		}
		with("stopped").stop()
		time.Sleep(wal.StopLife)
		if err := with("stopped").checkStop(t.Context()); !errors.Is(err, errStopped) {
			t.Errorf("the stopped token gets %v", err)
		}
		if err := with("other").checkStop(t.Context()); err != nil {
			t.Errorf("another token gets %v", err)
		}
		time.Sleep(2 * time.Second)
		if err := with("stopped").checkStop(t.Context()); err != nil {
			t.Errorf("later, the stopped token gets %v", err)
		}
	})
}
