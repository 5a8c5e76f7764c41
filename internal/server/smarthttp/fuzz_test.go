package smarthttp

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/push"
)

func (c *commands) encode() (body []byte) {
	for _, u := range c.updates {
		body = pktline.Appendf(body, "%s %s %s\x00%s\n", u.Old, u.New, u.Name, strings.Join(c.capabilities, " "))
	}
	body = append(body, pktline.Flush...)
	if !c.wants("push-options") {
		return body
	}
	for _, option := range c.options {
		body = pktline.Append(body, option+"\n")
	}
	return append(body, pktline.Flush...)
}

// FuzzReadCommands checks that every failure is put down to the client, and that
// what is accepted means the same when written again, with its pack left unread.
func FuzzReadCommands(f *testing.F) {
	update := wal.Update{Name: "refs/heads/main", New: hashtest.ID(1)}
	f.Add([]byte(pktline.Flush))
	f.Add((&commands{updates: []wal.Update{update, update}, capabilities: []string{"push-options"}, options: []string{"a"}}).encode())
	f.Add(append(pktline.Append(nil, fmt.Sprint("shallow ", update.New)), (&commands{updates: []wal.Update{update}}).encode()...))
	f.Fuzz(func(t *testing.T, body []byte) {
		c, err := readCommands(bytes.NewReader(body))
		if err != nil {
			if !errors.As(err, new(*access.Denial)) && !errors.As(err, new(*push.Refusal)) {
				t.Fatalf("not the client's fault: %v", err)
			}
			return
		}
		if len(body) > pktline.MaxDataBytes/2 {
			return // Its lines may not fit once each has the capabilities.
		}
		rest := bytes.NewReader(append(c.encode(), "PACK"...))
		if again, err := readCommands(rest); err != nil || !reflect.DeepEqual(c, again) || rest.Len() != len("PACK") {
			t.Fatalf("%+v was read again as %+v, %v, leaving %d bytes", c, again, err, rest.Len())
		}
	})
}

func match(path, query string) (Route, bool) {
	return Match(&http.Request{URL: &url.URL{Path: path, RawQuery: query}})
}

func TestMatch(t *testing.T) {
	for target, want := range map[string]Route{
		"/acme/web.git/git-receive-pack":                     {repo: "acme/web", service: receivePack},
		"/acme/web.git/only/a.git/only/b/git-upload-pack":    {repo: "acme/web", view: "a.git/only/b", service: uploadPack},
		"/acme/web/info/refs?service=git-upload-pack":        {repo: "acme/web", service: uploadPack, listing: true},
		"/acme/team/web.git/info/refs?service=git-something": {repo: "acme/team/web", service: "git-something", listing: true},
		// These are files, to other routes.
		"/ui/acme/web/testdata/bare.git/info/refs": {},
		"/ui/acme/only/bin/git-upload-pack":        {},
		"/acme/web.git/info/lfs/objects/batch":     {},
	} {
		path, query, _ := strings.Cut(target, "?")
		if got, ok := match(path, query); ok != (want != Route{}) || (ok && got != want) {
			t.Errorf("%s: got %+v, %v", target, got, ok)
		}
	}
}

// FuzzMatch checks that a repository is only ever served under its own name, which
// is what a proxy that filters by path relies on.
func FuzzMatch(f *testing.F) {
	f.Add("acme/web.git/only/agent/42/info/refs", "service=git-receive-pack")
	f.Add("acme/web.git/git-upload-pack", "")
	f.Fuzz(func(t *testing.T, path, query string) {
		route, ok := match("/"+path, query)
		if _, err := wal.ParseRepo(route.repo); !ok || err != nil {
			return
		}
		if !strings.HasPrefix(path, route.repo+"/") && !strings.HasPrefix(path, route.repo+".git/") {
			t.Fatalf("%q leads to %+v", path, route)
		}
		if !route.listing && !strings.HasSuffix(path, "/"+route.service) {
			t.Fatalf("%q with %q leads to %+v", path, query, route)
		}
	})
}
