package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/wire"
)

// twins is one repository, in Kedge and in stock Git's http-backend.
type twins struct {
	t     *testing.T
	c     *cluster
	name  string
	stock *gittest.Repo
}

// compare sends both the same request, and requires the same packets of them.
func (w twins) compare(service, protocol string, body []byte) {
	w.t.Helper()
	method, path, query, contentType := http.MethodPost, "/"+service, "", "application/x-"+service+"-request"
	if body == nil {
		method, path, query = http.MethodGet, "/info/refs", "service="+service
	}
	mark := "" // A push here has no listing, and often puts a ref back.
	if service == "git-receive-pack" && body != nil {
		mark = "/~"
	}
	_, ours := w.c.Servers[0].Do(method, "/"+w.name+".git"+mark+path+"?"+query, w.c.Token, bytes.NewReader(body),
		"Content-Type", contentType, "Git-Protocol", protocol)
	backend := *w.stock
	backend.Env = []string{
		"GIT_PROJECT_ROOT=" + backend.Dir, "GIT_HTTP_EXPORT_ALL=1", "REMOTE_USER=ann", "GIT_PROTOCOL=" + protocol,
		"REQUEST_METHOD=" + method, "PATH_INFO=/.git" + path, "QUERY_STRING=" + query, "CONTENT_TYPE=" + contentType,
	}
	_, theirs, _ := bytes.Cut(backend.Pipe(body, "http-backend"), []byte("\r\n\r\n"))
	if got, want := w.shared([]byte(ours)), w.shared(theirs); !slices.Equal(got, want) {
		w.t.Fatalf("%s %s %.400q:\n got %q\nwant %q", service, protocol, body, got, want)
	}
}

// shared leaves out what is each server's own: its capabilities, its messages, its reasons, and its hints of what it has.
func (w twins) shared(answer []byte) (packets []string) {
	for _, packet := range gittest.Packets(w.t, answer) {
		line := packet[4:]
		ending := line[len(strings.TrimSuffix(line, "\n")):]
		ref, capabilities, isFirst := strings.Cut(line, "\x00")
		switch {
		case strings.HasPrefix(line, "\x02"), strings.HasSuffix(line, " .have\n"):
		case strings.HasPrefix(line, "\x01"):
			packets = append(packets, fmt.Sprint("band 1: ", w.shared([]byte(line[1:]))))
		case strings.HasPrefix(line, "ng "):
			packets = append(packets, "ng "+strings.Fields(line)[1]+ending)
		case isFirst:
			symrefs := slices.DeleteFunc(strings.Fields(capabilities), func(c string) bool { return !strings.HasPrefix(c, "symref=") })
			packets = append(packets, fmt.Sprint(ref, symrefs, ending))
		default:
			packets = append(packets, packet)
		}
	}
	return packets
}

// randomPush returns a push of a few refs, which may be stale. It is atomic, as all are in Kedge.
func randomPush(random *rand.Rand, source *repo, objects []string, listed map[string]string) (body []byte) {
	one := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	names := []string{"refs/tags/v1", "refs/tags/v1.0", "refs/tags/é", "refs/notes/commits", "refs/heads/a-b", "refs/heads/a/b", "refs/heads/A"}
	options := one("", "push-options")
	capabilities := "\x00" + strings.Join([]string{"report-status atomic", one("", "side-band-64k"), one("", "quiet"), options}, " ")
	if hashtest.Hash != git.SHA1 {
		capabilities += " object-format=" + wire.ObjectFormat
	}
	var sent []string
	for _, i := range random.Perm(len(names))[:1+random.IntN(3)] {
		old, next := cmp.Or(listed[names[i]], zero), one(objects...)
		if !strings.HasPrefix(names[i], "refs/tags/") {
			next = source.Git("rev-parse", fmt.Sprint("main~", random.IntN(20)))
		}
		if old != zero {
			old, next = one(old, old, old, zero, source.Git("rev-parse", "main~21")), one(next, next, zero)
		}
		if old == zero && next == zero {
			next = listed[names[i]]
		}
		if next != zero {
			sent = append(sent, next)
		}
		body = wire.AppendPacket(body, old+" "+next+" "+names[i]+capabilities+one("", "\n"))
		capabilities = ""
	}
	body = append(body, wire.Flush...)
	if options != "" {
		body = append(wire.AppendPacket(body, "ci.skip"), wire.Flush...)
	}
	if sent != nil {
		body = append(body, source.Pack(append(sent, "^main~20")...)...)
	}
	return body
}

// Package upload compares the answers to fetches in the same way.
func TestListingsAndReportsMatchStockGit(t *testing.T) {
	c := start(t, config{})
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, source := twins{t, c, fmt.Sprint("acme/web", seed), gittest.New(t)}, c.Init(t)
			w.stock.Git("config", "core.bare", "true")
			w.stock.Git("config", "receive.advertisePushOptions", "true")
			if hashtest.Hash == git.SHA1 { // A free name is listed with its zeros.
				w.compare("git-receive-pack", "", nil)
			}
			source.Grow(seed, 20, 50)
			source.Git("tag", "-am", "outer", "outer", "v25")
			objects := strings.Fields(source.Git("rev-parse", "main", "v25", "v50", "outer", "main^{tree}", "main:src/d0/e0/file0.go"))
			for _, remote := range []string{c.Servers[0].Remote(w.name), w.stock.Dir} {
				source.Git("push", remote, "main~20:refs/heads/main")
			}
			w.compare("git-receive-pack", "", []byte(wire.Flush))
			random := rand.New(rand.NewPCG(seed, 3))
			for range 20 {
				w.compare("git-receive-pack", "", randomPush(random, source, objects, source.Listed(w.stock.Dir)))
				w.compare("git-receive-pack", []string{"", "version=1"}[random.IntN(2)], nil)
				w.compare("git-upload-pack", []string{"", "version=0", "version=1"}[random.IntN(3)], nil)
			}
		})
	}
}
