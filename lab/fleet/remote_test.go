package fleet

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
)

func TestRemoteServersCommitOnlyWhenAloneAndFetchInOneCrossing(t *testing.T) {
	s := small(5)
	s.remote, s.ownConnections, s.duration = 3, true, 2*time.Second
	s.refs, s.branches = 100, 50
	run(t, s, func(f *fleet, _ *report.Result) {
		remoteSwaps := func() int {
			f.bill.mu.Lock()
			defer f.bill.mu.Unlock()
			return f.bill.remoteSwaps
		}
		if n := remoteSwaps(); n > 0 {
			f.Errorf("remote servers made %d swaps beside near ones", n)
		}
		near, far := f.cluster.Remote(0, string(repo)), f.cluster.Remote(s.servers-1, string(repo))
		must(far.Refs(f.Context(), "HEAD")) // An idle server would also read the index to ask for a token.
		pushed := f.pushRoot(near, "refs/heads/near")
		// The clock is fake, so the time counts the crossings.
		if tip, took := f.fetch(far, "refs/heads/near"); tip != pushed || took < remoteRoundTrip || took >= 2*remoteRoundTrip {
			f.Errorf("a fetch got %v in %v, want %v in one round trip of %v", tip, took, pushed, remoteRoundTrip)
		}
		for _, n := range f.nodes[:s.servers-s.remote] {
			n.kill()
		}
		f.pushRoot(far, "refs/heads/far")
		if remoteSwaps() == 0 {
			f.Error("a push was acknowledged, though no live server has swapped")
		}
	})
}

// pushRoot creates a ref, at a new commit that has no parent and no files.
func (f *fleet) pushRoot(to client.Remote, ref string) wire.ID {
	commit := fmt.Appendf(nil, "tree %v\nauthor A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\n%s\n", wire.Hash(wire.Tree, nil), ref)
	var pack bytes.Buffer
	w := wire.NewPackWriter(&pack, 2)
	w.Whole(wire.Commit, commit)
	w.Whole(wire.Tree, nil)
	must(0, w.Close())
	session, id := to.Open(f.Context()), wire.Hash(wire.Commit, commit)
	defer session.Close()
	must(0, session.ListForPush(func(_, _ []byte) {}))
	must(0, session.Push([]client.Update{{Ref: ref, New: id}}, pack.Bytes()))
	return id
}

func (f *fleet) fetch(from client.Remote, ref string) (tip wire.ID, took time.Duration) {
	begun, session := time.Now(), from.Open(f.Context())
	defer session.Close()
	must(0, session.Handshake())
	must(0, session.ListRefs([]string{ref}, client.Find(ref, &tip)))
	must(session.Fetch(nil, client.Want{ID: tip}))
	return tip, time.Since(begun)
}
