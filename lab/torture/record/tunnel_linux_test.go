package record

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/lab/torture/check"
	"kedge.dev/kedge/lab/torture/history"
)

// tcpRepair is the option with which a socket closes without a word to its peer.
const tcpRepair = 19

// cloneThrough records one clone of an empty repository by the git program. The
// server challenges it, so that what follows is on a connection that was used before.
func cloneThrough(t *testing.T, before func(w http.ResponseWriter) (answer bool)) *history.Event {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _, ok := r.BasicAuth(); !ok {
			w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
			w.WriteHeader(http.StatusUnauthorized)
		} else if before(w) {
			w.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
			_, _ = io.WriteString(w, "001e# service=git-upload-pack\n00000000")
		}
	}))
	defer server.Close()
	return cloneFrom(t, server.URL)
}

func cloneFrom(t *testing.T, server string) *history.Event {
	out, err := history.Create(filepath.Join(t.TempDir(), "history"))
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	return New(Config{Token: "t"}, out).newActor("cloner").cloneWithGit(route{server: server, repo: "o/r"})
}

// starved checks a clone as if its server had had a fault that was over at healed.
func starved(clone *history.Event, healed history.Time, maxWait time.Duration) bool {
	fault := &history.Event{Kind: history.Fault, Effect: history.Impaired, Start: clone.Start, End: healed}
	report := check.Run([]*history.Event{clone, fault}, check.Options{MaxWait: maxWait})
	return slices.ContainsFunc(report.Violations, func(v check.Violation) bool { return v.Rule == check.NoStarvation })
}

// forgetting loses the first request's connection as a loss of power does, and leaves the others to then.
func forgetting(t *testing.T, then func()) func(http.ResponseWriter) bool {
	probe, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(probe)
	if err := syscall.SetsockoptInt(probe, syscall.IPPROTO_TCP, tcpRepair, 1); err != nil {
		t.Skipf("losing a connection silently needs CAP_NET_ADMIN: %v", err)
	}
	var forgot atomic.Bool
	return func(w http.ResponseWriter) bool {
		if forgot.Swap(true) {
			then()
			return true
		}
		conn, _, _ := http.NewResponseController(w).Hijack()
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			// The request is acknowledged first, or the client would send it again and be reset.
			if err := errors.Join(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 1),
				syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpRepair, 1)); err != nil {
				t.Error(err)
			}
		})
		conn.Close()
		return false
	}
}

func TestConnectionLostWithItsMachineIsNotStarvation(t *testing.T) {
	t.Parallel()
	clone := cloneThrough(t, forgetting(t, func() {}))
	if clone.Outcome != history.OK || starved(clone, clone.Start, 0) {
		t.Error(clone)
	}
}

func TestStarvationAfterALossOfPowerIsCaught(t *testing.T) {
	t.Parallel()
	clone := cloneThrough(t, forgetting(t, func() { rest(t.Context(), check.Recovery+probeGap) }))
	if clone.Outcome != history.OK || !starved(clone, clone.Start, probeGap) {
		t.Error(clone)
	}
}

func TestWaitOnALivingServerIsNotCutShort(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	clone := cloneThrough(t, func(http.ResponseWriter) bool {
		requests.Add(1)
		return rest(t.Context(), 3*probeGap)
	})
	if clone.Outcome != history.OK || requests.Load() != 1 || !starved(clone, 0, 2*probeGap) {
		t.Errorf("after %d requests: %v", requests.Load(), clone)
	}
}

func TestServerThatIsDownRefusesGit(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	if clone := cloneFrom(t, server.URL); clone.Outcome != history.Refused {
		t.Error(clone)
	}
}
