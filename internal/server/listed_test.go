package server

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

var objectFormat = upload.ObjectFormat(hashtest.Hash)

// A command is a Git client's connection to the tested server. Its fields are those of its next request.
type command struct {
	*scene
	conn    net.Conn
	answers *bufio.Reader
	version int
	path    string
	header  http.Header
}

// eachCommand runs a story in both protocols. No listing there grows old by itself, however slow the test is.
func eachCommand(t *testing.T, story func(*command)) {
	for _, version := range []int{0, 2} {
		t.Run(fmt.Sprint("v", version), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, func(c *Config) { c.OwnConnections = true })
			w.tested.git.ListingAge = time.Hour
			s := w.newScene(doorRow{effect: reads, topic: true}, doorEvent{})
			c := &command{scene: s, conn: must(net.Dial("tcp", w.tested.address)), version: version, path: s.expand("/{repo}.git")}
			defer c.conn.Close()
			c.answers = bufio.NewReader(c.conn)
			c.header = http.Header{"Authorization": {"Bearer " + s.token}, "User-Agent": {"git/2.39.5"}, "Git-Protocol": {fmt.Sprint("version=", version)}}
			story(c)
		})
	}
}

func (c *command) send(method, endpoint, body string) string {
	request := must(http.NewRequestWithContext(c.Context(), method, "http://kedge"+c.path+endpoint, strings.NewReader(body)))
	request.Header = c.header.Clone()
	request.Header.Set("Content-Type", "application/x-git-upload-pack-request")
	must(0, request.Write(c.conn))
	response := must(http.ReadResponse(c.answers, request))
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func (c *command) post(lines ...string) string {
	var body []byte
	for _, line := range lines {
		if line == pktline.Flush || line == pktline.Delim {
			body = append(body, line...)
		} else {
			body = pktline.Append(body, line+"\n")
		}
	}
	return c.send("POST", "/git-upload-pack", string(body))
}

// list asks for main alone, as far as the protocol allows.
func (c *command) list() string {
	if c.version == 0 {
		return c.send("GET", "/info/refs?service=git-upload-pack", "")
	}
	return c.post("command=ls-refs", objectFormat, pktline.Delim, "ref-prefix refs/heads/main", pktline.Flush)
}

func (c *command) mustList() {
	c.Helper()
	if answer := c.list(); !strings.Contains(answer, c.tip+" refs/heads/main") {
		c.Fatalf("the listing lacks main: %q", answer)
	}
}

func (c *command) fetch(id string, more ...string) string {
	if c.version == 0 {
		return c.post(append(append([]string{"want " + id + " " + objectFormat}, more...), pktline.Flush, "done")...)
	}
	return c.post(append(append([]string{"command=fetch", objectFormat, pktline.Delim, "want " + id}, more...), "done", pktline.Flush)...)
}

func isPack(answer string) bool { return strings.Contains(answer, "PACK\x00\x00\x00\x02") }

// withoutReads runs a request while no read of the index is answered. If it waits for one, it fails as in an outage.
func (c *command) withoutReads(request func()) {
	c.tested.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Get && call.Key == c.repo.IndexKey() {
			return io.ErrUnexpectedEOF
		}
		return apply()
	})
	defer c.tested.bucket.Intercept(nil)
	request()
}

func TestFetchUsesTheReadOfItsListing(t *testing.T) {
	eachCommand(t, func(c *command) {
		c.mustList()
		c.commit(c.tested, "third") // Pushes are no reason to read.
		c.withoutReads(func() {
			if answer := c.fetch(c.tip); !isPack(answer) {
				c.Errorf("got %.200q, want a pack though the index cannot be read", answer)
			}
		})
	})
}

// So a cold clone waits for the index, for the checkpoint, and for its listing's read, and for nothing after that.
func TestColdServerReadsThePacksBeforeTheListing(t *testing.T) {
	w := newWorld(t)
	s := w.newScene(doorRow{effect: reads}, doorEvent{})
	s.do(w.other, "POST", s.expand(apiRepo+"/gc"), "{}")
	read := make(chan struct{})
	noteRead := sync.OnceFunc(func() { close(read) })
	w.tested.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if wal.KindOf(call.Key) == wal.KindPack {
			noteRead()
		}
		return apply()
	})
	s.ask("GET", doorRow{target: "/{repo}.git/info/refs?service=git-upload-pack", headers: []string{"Git-Protocol: version=2"}})
	select {
	case <-read:
	case <-time.After(time.Minute):
		t.Error("no pack is read until the client asks for more than the capabilities")
	}
}

func TestListingNeverUsesTheReadOfAnother(t *testing.T) {
	eachCommand(t, func(c *command) {
		c.mustList()
		c.tip = c.commit(c.other, "third")
		c.mustList()
	})
}

func TestFetchReadsAgainOnAMiss(t *testing.T) {
	eachCommand(t, func(c *command) {
		c.mustList()
		if answer := c.fetch(c.commit(c.other, "third")); !isPack(answer) {
			c.Errorf("got %.200q, want a commit that was acknowledged after the listing", answer)
		}
	})
}

func TestFetchReadsAgainInsteadOfRefusing(t *testing.T) {
	eachCommand(t, func(c *command) {
		c.mustList()
		c.do(c.other, "POST", c.expand(apiRepo+"/refs"), c.expand(`{"updates": [{"ref": "refs/tags/later", "new": "{first}"}]}`))
		if answer := c.fetch(c.tip, "deepen-not later"); !isPack(answer) {
			c.Errorf("got %.200q, want a pack that ends at a tag which was made after the listing", answer)
		}
	})
}

// Another server deletes the repository after the listing. Only a fetch that reads can learn of that.
func TestFetchReadsUnlessItDirectlyFollowsItsOwnListing(t *testing.T) {
	cases := map[string]func(*command){
		"no listing": func(c *command) { c.do(c.tested, "GET", c.expand(apiRepo+"/refs"), "") },
		"replayed": func(c *command) {
			c.mustList()
			c.fetch(c.tip)
		},
		"after another request": func(c *command) {
			c.mustList()
			c.post(pktline.Flush)
		},
		"paused server": func(c *command) {
			c.tested.git.ListingAge = 20 * time.Millisecond
			c.mustList()
			time.Sleep(20 * time.Millisecond)
		},
		"another connection": func(c *command) {
			c.mustList()
			c.conn = must(net.Dial("tcp", c.tested.address))
			c.Cleanup(func() { c.conn.Close() })
			c.answers.Reset(c.conn)
		},
		"another token": func(c *command) {
			c.mustList()
			c.header.Set("Authorization", "Bearer "+c.admin)
		},
		"another view": func(c *command) {
			c.mustList()
			c.path += "/only/topic"
		},
		"proxy that says so": func(c *command) {
			c.header.Set("Via", "1.1 proxy")
			c.mustList()
		},
		"proxy that is noticed": func(c *command) {
			c.header.Set("Pragma", "no-cache")
			c.header.Set("Accept-Encoding", "deflate, gzip")
			for range 2 {
				c.send("GET", "/info/refs?service=git-upload-pack", "")
			}
			c.mustList()
		},
		"client with a pool": func(c *command) {
			c.header.Set("User-Agent", "go-git/5.x")
			c.mustList()
		},
		"commit that no ref has": func(c *command) {
			c.mustList()
			c.tip = c.first
		},
		"ref that was not listed": func(c *command) {
			if c.version == 0 {
				c.path += "/only/main"
			}
			c.mustList()
			c.tip = c.valueOf("topic")
		},
	}
	for name, before := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachCommand(t, func(c *command) {
				before(c)
				c.remove(c.other)
				if answer := c.fetch(c.tip); !strings.Contains(answer, access.ErrNotFound.Reason) && !strings.Contains(answer, access.ErrDeleted.Reason) {
					c.Errorf("got %.200q, want it to find the deletion", answer)
				}
			})
		})
	}
}

func TestFetchHeedsWhatItsServerHasLearntSinceItsListing(t *testing.T) {
	cases := map[string]struct {
		event func(*command)
		want  string
	}{
		"deletion": {func(c *command) { c.remove(c.tested) }, access.ErrDeleted.Reason},
		"deletion that another request has found": {func(c *command) {
			c.remove(c.other)
			c.tested.awaitReads(c.repo)
		}, access.ErrDeleted.Reason},
		"purge": {func(c *command) {
			c.do(c.tested, "POST", c.expand(apiRepo+"/refs"), c.expand(`{"updates": [{"ref": "main", "old": "{tip}", "new": "{first}", "force": true}, {"ref": "topic", "old": "`+c.valueOf("topic")+`", "new": "{first}", "force": true}]}`))
			c.do(c.tested, "POST", c.expand(apiRepo+"/purge"), c.expand(`{"objects": ["{tip}"]}`))
		}, "not our ref"},
		"revocation": {func(c *command) { c.revoke() }, "revoked"},
		"expiry":     {func(c *command) { c.clock.Store(int64(100 * 24 * time.Hour)) }, auth.ErrExpired.Error()},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachCommand(t, func(c *command) {
				c.mustList()
				test.event(c)
				if answer := c.fetch(c.tip); !strings.Contains(answer, test.want) {
					c.Errorf("got %.200q, want %q", answer, test.want)
				}
			})
		})
	}
}

func TestFetchAfterItsListingGetsNothingFromALaterRepositoryOfTheName(t *testing.T) {
	eachCommand(t, func(c *command) {
		c.mustList()
		c.remove(c.other)
		c.fill(c.other)
		if answer := c.fetch(c.commit(c.other, "secret")); !strings.Contains(answer, access.ErrDeleted.Reason) {
			c.Errorf("got %.200q, want it refused", answer)
		}
	})
}

func TestFetchAfterItsListingHeedsAHold(t *testing.T) {
	eachCommand(t, func(c *command) {
		backup, _, err := c.other.bucket.Get(c.Context(), c.repo.IndexKey(), bucket.Absent)
		must(0, err)
		c.tip = c.commit(c.other, "third")
		c.mustList()
		must(bucket.Write(c.Context(), c.other.bucket, c.repo.IndexKey(), backup))
		c.statusOf(c.tested, c.expand(apiRepo), c.admin)
		if answer := c.fetch(c.tip); isPack(answer) {
			c.Error("a server that has noticed an older index serves the abandoned log")
		}
	})
}
