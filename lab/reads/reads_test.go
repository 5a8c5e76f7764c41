package reads_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/reads"
	"kedge.dev/kedge/lab/target"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, commits int) *gen.Repository {
	model, err := gen.Open(t.Context(), gen.Spec{Seed: 1, Shape: gen.Real, Files: 100, Commits: commits, Refs: 40}, t.TempDir())
	must(t, err)
	return model
}

func quiet(string) {}

// Every kind is read after one way of arriving, and two kinds after the others.
func TestKedgeAnswersEveryKindOfRead(t *testing.T) {
	long.Test(t)
	binary, few := testcluster.Program(t), []string{"full", "behind-1000"}
	for arrival, kinds := range map[reads.Arrival][]string{
		reads.Pushed: nil, reads.Imported: few, reads.PushedSingly: few, reads.PushedByGit: few, reads.Committed: few,
	} {
		t.Run(string(arrival), func(t *testing.T) {
			t.Parallel()
			commits, want := 100, len(few)
			if kinds == nil {
				commits, want = 1200, 16
			}
			rows, err := reads.Run{
				Binary: binary, Model: open(t, commits), Name: "a/b", Arrival: arrival, Dir: t.TempDir(), Scratch: t.TempDir(),
				Tier: "none", Kinds: kinds, Progress: func(string) func(string) { return quiet },
			}.Do(t.Context())
			must(t, err)
			var table strings.Builder
			must(t, reads.Print(&table, rows))
			if strings.Count(table.String(), "later") != want {
				t.Errorf("want %d kinds, and no failure:\n%s", want, &table)
			}
		})
	}
}

func TestARefusalIsAResultAndAWrongAnswerAnError(t *testing.T) {
	model, root := open(t, 30), t.TempDir()
	must(t, model.WriteBare(t.Context(), filepath.Join(root, "a/b.git")))
	serve := func(replace ...string) reads.Server {
		stock := target.NewStock(root, "secret")
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			request, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewBufferString(strings.NewReplacer(replace...).Replace(string(request))))
			stock.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		cluster := &target.Cluster{Token: "secret", Servers: []target.Process{{URL: server.URL}}}
		return reads.Server{Cluster: cluster, Repository: "a/b", Progress: quiet}
	}
	kedge := serve("tree:0", "nope:0", "tree:1", "tree:0")
	rows, err := reads.Compare(t.Context(), model, kedge, serve(), []string{"tree:0"})
	must(t, err)
	if rows[0].Kedge.Failure == "" || rows[0].Stock.Later.Bytes == 0 {
		t.Errorf("%+v", rows)
	}
	if _, err := reads.Compare(t.Context(), model, kedge, serve(), []string{"tree:1"}); !errors.Is(err, reads.ErrWrong) {
		t.Errorf("trees were left out, and it said %v", err)
	}
}

func TestStoppingDoesNotWaitForTheRead(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	deaf := reads.Server{Progress: quiet, Restart: func(context.Context) error {
		cancel()
		<-t.Context().Done() // as a long check would
		return t.Context().Err()
	}}
	if _, err := reads.Compare(ctx, open(t, 30), deaf, deaf, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, want it to be cancelled", err)
	}
}
