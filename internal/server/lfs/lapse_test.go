package lfs

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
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

// A sweep lists the keys, and later deletes the stops that had lapsed.
func TestStopOutlastsTheSweepOfAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, r := buckettest.NewMemory(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
		r.SetBasicAuth("", "token")
		x := &exchange{Handler: &Handler{Bucket: b}, r: r, repo: "acme/web"}
		x.stop()
		time.Sleep(2 * wal.StopLife)
		lapsed, err := bucket.ListAll(t.Context(), b, "")
		if err != nil || len(lapsed) != 1 || !x.repo.IsStopKey(lapsed[0].Key) {
			t.Fatalf("the bucket has %v, want one stop: %v", lapsed, err)
		}
		x.stop()
		if err := errors.Join(b.Delete(t.Context(), lapsed[0].Key), x.checkStop(t.Context())); !errors.Is(err, errStopped) {
			t.Errorf("after the sweep, the token gets %v", err)
		}
		x.stop()
		x.NewPush(r, "", wal.NewState(x.repo))
		if err := x.checkStop(t.Context()); err != nil {
			t.Errorf("in a new push, the token gets %v", err)
		}
		// An earlier build's stop counts too.
		if err := errors.Join(x.touch(t.Context(), x.repo.StopKey("token")), x.checkStop(t.Context())); !errors.Is(err, errStopped) {
			t.Errorf("with a stop of the older form, the token gets %v", err)
		}
	})
}

// Each batch lists all of its token's stops.
func TestRefusedUploadsDoNotPileUpStops(t *testing.T) {
	b, r := buckettest.NewMemory(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
	r.SetBasicAuth("", "token")
	x := &exchange{Handler: &Handler{Bucket: b}, r: r, repo: "acme/web"}
	older := x.repo.StopKey("token") // An earlier build looks for no other.
	if err := x.touch(t.Context(), older); err != nil {
		t.Fatal(err)
	}
	for range 100 {
		x.stop()
	}
	if stops, err := bucket.ListAll(t.Context(), b, ""); err != nil || len(stops) != 2 || stops[0].Key != older {
		t.Errorf("the bucket has %d stops, want the older build's and one more: %v", len(stops), err)
	}
}
