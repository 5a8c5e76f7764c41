package push_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// An intent lets the log link the upload in a later generation, and the stack's own objects pass there.
// But what the upload needs may have been collected, and only its sender can tell.
func TestStackWithAnUploadIsNotPreparedAgainAfterACollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := openCopy(t), t.Context()
		check := func(_ any, err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		commit := func(parents ...git.ID) (git.ID, io.Reader) {
			objects := compose.Pack{Hash: hashtest.Hash}
			who := git.Ident("a <a> 1 +0000")
			tree, err := objects.Add(git.TypeTree, nil)
			check(tree, err)
			id, err := objects.Add(git.TypeCommit, compose.CommitBody(git.Commit{Tree: tree, Parents: parents, Author: who, Committer: who}))
			check(id, err)
			return id, bytes.NewReader(objects.Bytes())
		}
		collect := func() {
			s, err := c.Confirm(ctx)
			check(s, err)
			defer s.Release()
			check(c.Propose(ctx, s.State, wal.Entry{Condemn: &wal.Condemn{}}))
		}
		root, objects := commit()
		check(push.Do(ctx, c, push.Request{Updates: []wal.Update{{Name: git.DefaultBranch, New: root}}, Pack: objects}))
		offered := tagging(t, "offered")
		offer, err := push.Receive(ctx, c, push.Request{Pack: offered.Pack}, offered.Updates[0].New)
		check(offer, err)
		defer offer.Close()
		collect() // An offer that has been overtaken is uploaded under an intent.

		var errStack error
		check(nil, offer.Upload(ctx, func(u *push.Upload) bool {
			s, err := c.Confirm(ctx)
			check(s, err)
			defer s.Release()
			if !s.Log.Intends(u.Pack.Link.Key) {
				t.Error("the upload has no intent")
			}
			uploaded, err := s.Unlisted(ctx, u.Pack, u.Tail)
			check(uploaded, err)
			tip, objects := commit(root)
			_, errStack = push.Do(ctx, c, push.Request{
				Updates: []wal.Update{{Name: git.DefaultBranch, Old: root, New: tip}}, Stack: &wal.Stack{Uploads: []*wal.Pack{u.Pack}},
				Uploaded: uploaded, Pack: io.MultiReader(interlude(collect), objects),
			})
			return false
		}))
		if refused, ok := errors.AsType[*push.Refusal](errStack); !ok || refused.Verdict.Code != wal.Stale {
			t.Errorf("the stack was told: %v", errStack)
		}
	})
}
