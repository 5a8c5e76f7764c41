package server

import (
	"bufio"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/server/flow"
)

// Each route that writes is cut off at each of its calls to the bucket, as flow control would do it.
func TestChangeThatIsCutOffIsNotToldThatNothingChanged(t *testing.T) {
	for route, row := range doorRows {
		if !slices.Contains([]effect{changes, creates, pushes, forks, undeletes}, row.effect) {
			continue
		}
		t.Run(strings.ReplaceAll(route, "/", "|"), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			method, _, _ := strings.Cut(route, " ")
			for call := 0; (&held{scene: w.newScene(row, doorEvent{}), method: method, row: row}).cutAt(call); call++ {
			}
		})
	}
}

func (h *held) cutAt(n int) (reached bool) {
	before, trap, cuts := h.facts(), h.trap(n), make(chan context.CancelCauseFunc, 1)
	h.tested.wrapNext(func(r *http.Request) *http.Request {
		ctx, cut := context.WithCancelCause(r.Context())
		cuts <- cut
		return r.WithContext(ctx)
	})
	release, reached := h.sendInto(trap)
	if !reached {
		return false
	}
	(<-cuts)(cost.ErrBusy)
	_, body := release()
	h.tested.awaitReads(h.repo)
	toldUnchanged := strings.HasPrefix(body, "503") || strings.HasPrefix(body, "429") || strings.Contains(body, "ng refs/")
	// An LFS object is named by its content, and shows nowhere until a push names it.
	if after := h.facts(); toldUnchanged && after != before && !strings.Contains(h.row.target, "/lfs/") {
		h.Errorf("cut off at %v, it changes\n%s\nto\n%s\nand answers %.600s", trap.call, before, after, body)
	}
	return true
}

// A full Meter has no memory to give.
type full struct{ cost.Meter }

func (full) Reserve(string, int64) error { return cost.ErrBusy }

func TestFetchThatFindsNoMemoryIsToldSoInGitsProtocol(t *testing.T) {
	row := doorRows["POST /{owner}/{name}.git/git-upload-pack"]
	row.body = func(s *scene) string {
		command := pktline.Appendf([]byte("0012command=fetch\n"), "%s\n", objectFormat)
		return string(command) + "0001" + string(pktline.Appendf(nil, "want %s\n", s.tip)) + "0009done\n0000"
	}
	h := &held{scene: newWorld(t).newScene(row, doorEvent{}), method: http.MethodPost, row: row}
	h.tested.wrapNext(func(r *http.Request) *http.Request {
		return r.WithContext(cost.With(r.Context(), full{cost.Of(r.Context())}))
	})
	h.send(whole)
	if _, body := h.answer(bufio.NewReader(h.conn)); !strings.HasPrefix(body, "200") || !strings.Contains(body, "too busy") {
		t.Errorf("Git shows only an error that is inside an answer, but got %s", body)
	}
}

func (w *world) accountOf(grant auth.Grant, path string) ([]string, flow.Stage) {
	r := httptest.NewRequest(http.MethodPost, path, nil)
	r.Header.Set("Authorization", "Bearer "+must(w.keys.Mint(grant)))
	return w.tested.identify(r)
}

func TestNarrowingGainsNoOtherOwnersShare(t *testing.T) {
	w := newWorld(t)
	for _, repos := range [][]string{{"*"}, {"v*"}, {"mine/*", "victim/shared"}} {
		parent := auth.Grant{ID: "parent", Subject: "s", Repos: repos, Access: auth.Write, Expires: w.now().Add(tokenLife)}
		child := must(parent.Narrow(auth.Grant{Repos: []string{"victim/shared"}}))
		above, _ := w.accountOf(parent, "/")
		for _, narrowed := range []auth.Grant{child, must(child.Narrow(auth.Grant{}))} {
			if account, _ := w.accountOf(narrowed, "/"); !slices.Equal(account[:len(above)], above) {
				t.Errorf("a token for %q is in %q, and one narrowed from it in %q", repos, above, account)
			}
		}
	}
	operator := must(w.keys.Verify(w.admin))
	if account, _ := w.accountOf(must(operator.Narrow(auth.Grant{Repos: []string{"acme/*"}})), "/"); account[0] != "owner acme" {
		t.Errorf("the operator's token for a tenant is in %q", account)
	}
}

// A thief can fill the account of a token, and of any that are narrowed from it.
func TestRevocationIsNotInItsTokensAccount(t *testing.T) {
	w := newWorld(t)
	grant := auth.Grant{ID: "stolen", Parents: []string{"parent"}, Repos: []string{"acme/*"}, Access: auth.Read, Expires: w.now().Add(tokenLife)}
	usual, _ := w.accountOf(grant, "/api/v1/tokens")
	revoking, stage := w.accountOf(grant, "/api/v1/tokens/revoke")
	if last := len(usual) - 1; !slices.Equal(revoking[:last], usual[:last]) || revoking[last] == usual[last] || stage == flow.Starts {
		t.Errorf("want a sibling of %q that is never turned away, got %q at stage %d", usual, revoking, stage)
	}
}

func TestPushListingIsKnownWhateverElseItsQueryHas(t *testing.T) {
	w := newWorld(t)
	grant := auth.Grant{ID: "agent", Repos: []string{"acme/*"}, Access: auth.Write, Expires: w.now().Add(tokenLife)}
	for _, more := range []string{"", "&seal=00"} {
		if _, stage := w.accountOf(grant, "/acme/web.git/info/refs?service=git-receive-pack"+more); stage != flow.StartsPush {
			t.Errorf("with %q a listing is at stage %d, want %d", more, stage, flow.StartsPush)
		}
	}
}

func TestRequestsOfTheOwnerPeerAreNotTakenForPeersCalls(t *testing.T) {
	w := newWorld(t)
	grant := auth.Grant{ID: "agent", Repos: []string{"peer/*"}, Access: auth.Read, Expires: w.now().Add(tokenLife)}
	for path, want := range map[string]flow.Stage{"/peer/ping": flow.Urgent, "/peer/web.git/info/refs": flow.Starts} {
		if _, stage := w.accountOf(grant, path); stage != want {
			t.Errorf("%s is at stage %d, want %d", path, stage, want)
		}
	}
}

func TestEveryWayToPushNamesItsRepository(t *testing.T) {
	for _, path := range []string{"/acme/web.git/info/refs", "/acme/web/info/refs", "/acme/web.git/only/x/~/info/refs", "/api/v1/repos/acme/web/commits"} {
		if got := pushedRepo(path); got != "acme/web" {
			t.Errorf("%s is of %q, want acme/web", path, got)
		}
	}
}
