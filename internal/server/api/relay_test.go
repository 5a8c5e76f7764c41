package api

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/cache"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/server/reply"
)

// A failingPrimary accepts a job and says something. Then it breaks the stream, or if it is paused, says no more.
type failingPrimary struct {
	Peers
	says   string
	paused bool
}

func (failingPrimary) Self() cluster.Member         { return cluster.Member{Name: "self"} }
func (failingPrimary) Rank(string) []cluster.Member { return []cluster.Member{{Name: "primary"}} }

func (p failingPrimary) Stream(ctx context.Context, _ cluster.Member, _ string, _ []byte) (io.ReadCloser, error) {
	rest := iotest.ErrReader(io.ErrUnexpectedEOF)
	if p.paused {
		silence, w := io.Pipe()
		context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })
		rest = silence
	}
	return io.NopCloser(io.MultiReader(strings.NewReader("{}\n"+p.says), rest)), nil
}

// newUpkeep returns a server's upkeep, and a caller of its one repository.
func newUpkeep(t *testing.T, retain time.Duration) (*maintain.Service, *access.Caller) {
	disk, err := cache.Open(t.TempDir(), 0)
	if err != nil {
		t.Fatal(err)
	}
	b := buckettest.NewMemory()
	replicas := propose.New(replica.Config{Bucket: b, Cache: disk}, propose.Config{})
	upkeep := maintain.New(maintain.Config{Bucket: b, Replicas: replicas, Retain: retain})
	caller := accesstest.Admin(replicas, "acme/web", "ann")
	t.Cleanup(func() {
		caller.Close()
		upkeep.Close()
		replicas.Close()
		_ = disk.Close()
		time.Sleep(time.Minute) // Lets the last timers fire.
	})
	if _, err := caller.Change(t.Context(), func(*replica.Snapshot) (wal.Entry, error) { return wal.Entry{Create: &wal.Create{}}, nil }); err != nil {
		t.Fatal(err)
	}
	return upkeep, caller
}

func TestRelayedCollectionOutlastsThePrimary(t *testing.T) {
	failure := func(e *Error) string {
		line, _ := json.Marshal(JobLine[struct{}]{Error: e})
		return string(line) + "\n"
	}
	for name, c := range map[string]struct {
		primary failingPrimary
		want    string
	}{
		"killed":             {failingPrimary{}, `{"report":`},
		"killed in mid-line": {failingPrimary{says: `{"progr`}, `{"report":`},
		"paused":             {failingPrimary{paused: true}, `{"report":`},
		"stopping":           {failingPrimary{says: failure(errStopping)}, `{"report":`},
		"cut off":            {failingPrimary{says: failure(problem(http.StatusServiceUnavailable, "storage is unreachable"))}, `{"report":`},
		"refusing":           {failingPrimary{says: failure(problem(http.StatusConflict, "garbage is kept"))}, `{"error":`},
		"done":               {failingPrimary{says: `{"report":{"its":1}}` + "\n"}, `{"report":{"its":1}}`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				upkeep, caller := newUpkeep(t, 0)
				h := &Handler{Config: Config{Gate: new(access.Gate), Maintain: upkeep, Peers: c.primary, Log: slog.Default()}, working: t.Context()}
				answer := httptest.NewRecorder()
				x := &exchange{Handler: h, ctx: t.Context(), r: httptest.NewRequest(http.MethodPost, "/", nil), w: reply.NewWriter(answer), caller: caller}
				if relayed, err := relayToPrimary(x, collection{Repo: caller.Repo()}); !relayed || err != nil {
					t.Fatalf("relayed: %v, %v", relayed, err)
				}
				lines := strings.Split(strings.TrimSpace(answer.Body.String()), "\n")
				for i, line := range lines {
					isLast := strings.HasPrefix(line, `{"report":`) || strings.HasPrefix(line, `{"error":`)
					if !json.Valid([]byte(line)) || isLast != (i == len(lines)-1) || (isLast && !strings.HasPrefix(line, c.want)) {
						t.Fatalf("the answer is %q, and should end with %s", lines, c.want)
					}
				}
			})
		})
	}
}

// A window ends after the request, and just before the primary is given up. The wait is by a fake clock.
func TestCollectionThatOutlastsThePrimaryDoesNotWaitForMarksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retain = time.Minute
		upkeep, caller := newUpkeep(t, retain)
		err := caller.WithSnapshot(t.Context(), caller.Read, nil, func(s *replica.Snapshot) error {
			_, err := caller.Propose(t.Context(), s.State, wal.Entry{Delete: &wal.Delete{}})
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(retain - 3*keepAliveGap + 3*time.Second)
		h := &Handler{Config: Config{Gate: new(access.Gate), Maintain: upkeep, Peers: failingPrimary{paused: true}, Log: slog.Default()}, working: t.Context()}
		answer, begun := httptest.NewRecorder(), time.Now()
		x := &exchange{Handler: h, ctx: t.Context(), r: httptest.NewRequest(http.MethodPost, "/", nil), w: reply.NewWriter(answer), caller: caller}
		_, err = relayToPrimary(x, collection{Repo: caller.Repo()})
		if took := time.Since(begun); err != nil || !strings.Contains(answer.Body.String(), `{"report":`) || took > 3*keepAliveGap+time.Second {
			t.Errorf("after %v: %v, %s", took, err, answer.Body)
		}
	})
}
