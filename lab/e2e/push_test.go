package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"strings"
	"sync"
	"testing"
)

// A scene is a repository of its own with one commit, which Ann has pushed
// through the server at "here". It is read through the one at "there".
type scene struct {
	*cluster
	name, here, there string
	ann               *repo
}

// play runs each story in a scene, all at once on one cluster.
func play(t *testing.T, stories map[string]func(*testing.T, scene)) {
	c := start(t, config{Servers: 2})
	for title, story := range stories {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			s := scene{cluster: c, name: "acme/" + strings.ReplaceAll(title, " ", "-")}
			s.here, s.there = c.Servers[0].Remote(s.name), c.Servers[1].Remote(s.name)
			s.ann = seed(t, c, s.here, files{"README": "hello\n"})
			story(t, s)
		})
	}
}

func TestPushes(t *testing.T) {
	play(t, map[string]func(*testing.T, scene){
		"force":               pushByForce,
		"lease":               pushWithLease,
		"tags":                pushTags,
		"atomic unasked":      pushIsAtomicUnasked,
		"overtaken":           pushOvertaken,
		"race":                pushesRace,
		"options":             pushOptions,
		"shallow":             pushFromShallowClone,
		"thin":                pushThin,
		"chunked":             pushChunked,
		"gzipped":             pushGzipped,
		"mirror":              pushMirror,
		"many refs":           pushManyRefs,
		"emptied":             pushToEmptiedRepository,
		"folder replaces ref": pushFolderInPlaceOfRef,
	})
}

func pushByForce(t *testing.T, s scene) {
	s.ann.Git("commit", "--amend", "-m", "amended")
	s.ann.Fails("non-fast-forward", "push", s.there, "main")
	s.ann.Git("push", "--force", s.there, "main")
	checkSame(t, s.cluster, s.ann, s.here)
}

func pushWithLease(t *testing.T, s scene) {
	bob := s.Clone(t, s.there)
	bob.Commit(files{"b": "1"})
	s.ann.Commit(files{"a": "1"})
	s.ann.Git("push", s.here, "main")
	bob.Fails("stale info", "push", "--force-with-lease")
	bob.Git("fetch")
	bob.Git("push", "--force-with-lease")
	checkSame(t, s.cluster, bob, s.here)
}

func pushTags(t *testing.T, s scene) {
	s.ann.Git("tag", "light")
	s.ann.Git("tag", "-m", "one", "v1")
	s.ann.Git("tag", "-m", "nested", "v1-signed-off", "v1")
	s.ann.Git("tag", "-m", "a file", "readme", "main:README")
	s.ann.Git("tag", "tree", "main^{tree}")
	s.ann.Git("push", "--tags", s.here)
	checkSame(t, s.cluster, s.ann, s.there)
	checkRef(t, s.ann, s.there, "refs/tags/v1-signed-off^{}", "main")
	s.ann.Git("push", s.there, "--delete", "v1")
	checkRef(t, s.ann, s.here, "refs/tags/v1", "")
}

func pushIsAtomicUnasked(t *testing.T, s scene) {
	s.ann.Git("push", s.here, "main:refs/heads/x")
	defer unchanged(t, s.ann, s.there)()
	s.ann.Commit(files{"a": "1"})
	said := s.ann.Fails("atomic push failed", "push", s.here, "main", "main:refs/heads/new", "main:refs/heads/x/y")
	checkSays(t, said, "as x would be of x/y")
}

// pushOvertaken lets another push in between a push's listing and its commands.
func pushOvertaken(t *testing.T, s scene) {
	bob := s.Clone(t, s.there)
	bob.Commit(files{"b": "1"})
	mine := s.ann.Commit(files{"a": "1"})
	hook := writeHook(t, "pre-push", "unset GIT_DIR GIT_CONFIG_PARAMETERS; git -C '"+bob.Dir+"' push -q")
	said := s.ann.Fails("remote rejected", "-c", "core.hooksPath="+hook, "push", "--force", s.here, "main")
	checkSays(t, said, "Fetch, and try again")
	checkSame(t, s.cluster, bob, s.here)
	bob.Fails("", "fetch", s.here, mine.String())
}

func pushesRace(t *testing.T, s scene) {
	var pushers sync.WaitGroup
	errs := make([]error, 8)
	clones := make([]*repo, len(errs))
	for i := range clones {
		clones[i] = s.Clone(t, []string{s.here, s.there}[i%2])
		clones[i].Commit(files{"a": fmt.Sprint(i)})
	}
	for i, clone := range clones {
		pushers.Go(func() { _, errs[i] = clone.Try(nil, "push") })
	}
	pushers.Wait()
	won := 0
	for i, err := range errs {
		if err == nil {
			won++
			checkSame(t, s.cluster, clones[i], s.there)
		}
	}
	if won != 1 {
		t.Errorf("%d pushes won: %v", won, errs)
	}
}

func pushOptions(t *testing.T, s scene) {
	s.ann.Commit(files{"a": "1"})
	s.ann.Fails("push option is longer", "push", "-o", strings.Repeat("x", 2000), s.here, "main")
	s.ann.Git("push", "-o", "ci.skip", "-o", "reason=a test", s.here, "main", "main:refs/heads/topic")
	s.ann.Git("push", "-o", "no pack follows", s.here, ":topic")
	checkSame(t, s.cluster, s.ann, s.there)
}

func pushFromShallowClone(t *testing.T, s scene) {
	s.ann.Commit(files{"a": "1"})
	s.ann.Git("push", s.here, "main")
	bob := s.Clone(t, "--depth=1", s.there)
	bob.Commit(files{"b": "1"})
	bob.Git("push")
	s.ann.Git("pull", s.here, "main")
	checkSame(t, s.cluster, s.ann, s.there)

	elsewhere := s.Servers[0].Remote(s.name + "-copy")
	bob.Fails("--unshallow", "push", elsewhere, "main")
	bob.Fails("not found", "ls-remote", elsewhere)
}

func pushThin(t *testing.T, s scene) {
	content := noise(1 << 20)
	for n := range 3 {
		s.ann.Commit(files{"data": content + fmt.Sprint(n)})
		if sent := uploadBytes(t, s.ann, []string{s.here, s.there}[n%2], "main"); n > 0 && sent > 2000 {
			t.Errorf("one changed byte took %d to send", sent)
		}
	}
	checkSame(t, s.cluster, s.ann, s.there)
}

// pushChunked crosses each size at which a push takes another path: in the record
// or not, read whole or streamed, and Git's own switch to chunks at 1 MiB.
func pushChunked(t *testing.T, s scene) {
	for _, size := range []int{100 << 10, 200 << 10, 300 << 10, 5 << 20} {
		s.ann.Commit(files{fmt.Sprint(size): noise(size)})
		s.ann.Git("push", s.here, "main")
	}
	checkSame(t, s.cluster, s.ann, s.there)
}

func pushGzipped(t *testing.T, s scene) {
	for _, size := range []int{10, 1 << 20} {
		old, next := s.ann.ID("main"), s.ann.Commit(files{"a": noise(size)})
		var body bytes.Buffer
		w := gzip.NewWriter(&body)
		w.Write(pushBody(s.ann.Pack("main", "^main~"), fmt.Sprint(old, " ", next, " refs/heads/main")))
		w.Close()
		checkSays(t, postPush(s.Servers[0], s.Token, s.name, body.Bytes(), "Content-Encoding", "gzip"), "ok refs/heads/main")
	}
	checkSame(t, s.cluster, s.ann, s.there)
}

func pushMirror(t *testing.T, s scene) {
	s.ann.Git("push", s.here, "main:refs/heads/doomed")
	bob := s.Init(t)
	bob.Grow(1, 100, 120)
	bob.Git("update-ref", "refs/pull/1/head", "main~3")
	bob.Git("push", "--mirror", s.there)
	checkSame(t, s.cluster, bob, s.here)
	checkRef(t, bob, s.here, "refs/pull/1/head", "main~3")
}

func pushManyRefs(t *testing.T, s scene) {
	var script bytes.Buffer
	for i, id := 0, s.ann.ID("main"); i < 5000; i++ {
		fmt.Fprintf(&script, "create refs/heads/many/%d %s\n", i, id)
	}
	s.ann.Pipe(script.Bytes(), "update-ref", "--stdin")
	s.ann.Git("push", "--all", s.here)
	checkSame(t, s.cluster, s.ann, s.there)
}

func pushToEmptiedRepository(t *testing.T, s scene) {
	s.ann.Git("push", s.here, ":main")
	for _, version := range []string{"0", "2"} {
		s.ann.Git("-c", "protocol.version="+version, "clone", s.there, t.TempDir())
	}
	bob := s.Clone(t, s.there)
	bob.Commit(files{"b": "1"})
	bob.Git("push", "origin", "HEAD")
	checkSame(t, s.cluster, bob, s.here)
	checkRef(t, bob, s.here, "HEAD", "HEAD")
}

func pushFolderInPlaceOfRef(t *testing.T, s scene) {
	s.ann.Git("push", s.here, "main:refs/heads/x")
	s.ann.Git("push", s.there, ":x", "main:refs/heads/x/y")
	checkRef(t, s.ann, s.here, "refs/heads/x/y", "main")
	s.ann.Fails("clashes", "push", s.here, "main:refs/heads/x")
}
