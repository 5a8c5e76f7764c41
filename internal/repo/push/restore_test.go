package push_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// A consenting is a repository with the tag "first", whose restores call asked once they are ready, and leaving before their own entry.
type consenting struct {
	*propose.Proposer
	t              *testing.T
	asked, leaving func()
}

func (c *consenting) Submit(ctx context.Context, s propose.Submission) (wal.Verdict, error) {
	if s.Entry.Restore != nil && c.leaving != nil {
		c.leaving()
	}
	if s.Entry.Ask != nil {
		defer c.asked()
	}
	return c.Proposer.Submit(ctx, s)
}

func (c *consenting) now() *wal.State {
	s, err := c.Confirm(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	defer s.Release()
	return s.State
}

func (c *consenting) log(e wal.Entry) {
	if verdict, err := c.Propose(c.t.Context(), c.now(), e); err != nil || verdict.Code != wal.Accepted {
		c.t.Fatal(verdict.Code, err)
	}
}

func (c *consenting) consent(seen wal.Position) {
	c.log(wal.Entry{Consent: &wal.Consent{Ticket: "ticket", Seen: seen}})
}

func (c *consenting) tag(name string) {
	if _, err := push.Do(c.t.Context(), c.Proposer, tagging(c.t, name)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *consenting) restore() error {
	first := tagging(c.t, "first").Updates[0]
	bundle := fmt.Sprintf("%s%v %s\n\n", push.BundleSignature(hashtest.Hash), first.New, first.Name)
	_, err := push.Restore(c.t.Context(), c, push.RestoreRequest{Ticket: "ticket", Bundle: strings.NewReader(bundle)})
	return err
}

// The receiver stops after it has seen the consent. A push waits out the pause, and the client has gone.
func TestRestoreThatLeavesLateUndoesNoPushAfterItsConsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &consenting{Proposer: openCopy(t), t: t}
		c.tag("first")
		seen := c.now().Position
		c.asked = func() { c.consent(seen) }
		c.leaving = func() { c.tag("later") }
		err := c.restore()
		if refusal, _ := errors.AsType[*push.Refusal](err); refusal == nil || refusal.Verdict.Code != wal.Moved || c.now().RefStats.Count != 2 {
			t.Errorf("got %v and %d refs; want a refusal, and both tags", err, c.now().RefStats.Count)
		}
	})
}

func TestRestoreOutlastsACollectionInEveryWaitForConsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &consenting{Proposer: openCopy(t), t: t}
		c.tag("first")
		c.tag("second")
		c.asked = func() {
			c.log(wal.Entry{Condemn: &wal.Condemn{}})
			c.consent(c.now().Position)
		}
		if err := c.restore(); err != nil || c.now().RefStats.Count != 1 {
			t.Errorf("got %v and %d refs; want the backup's one", err, c.now().RefStats.Count)
		}
	})
}

func TestServerTakesNoRestoreThatItsMemoryCannotHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &consenting{Proposer: openCopyWith(t, replica.Config{Bucket: buckettest.NewMemory(), MemoryBytes: 8 << 20}), t: t}
		c.tag("first")
		restore := func(refs int) error {
			bundle, id := []byte(push.BundleSignature(hashtest.Hash)), tagging(t, "first").Updates[0].New
			for i := range refs {
				bundle = fmt.Appendf(bundle, "%v refs/tags/%06d\n", id, i)
			}
			_, err := push.Restore(t.Context(), c, push.RestoreRequest{Bundle: strings.NewReader(string(bundle) + "\n")})
			return err
		}
		if err := restore(20_000); err == nil || !strings.Contains(err.Error(), "--memory") || c.now().RefStats.Count != 1 {
			t.Errorf("one that needs nearly all the memory gave %v, want a refusal that names the flag", err)
		}
		if err := restore(12_000); err != nil {
			t.Errorf("one that needs about half gave %v", err)
		}
	})
}
