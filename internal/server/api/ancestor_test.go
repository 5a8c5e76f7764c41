package api

import (
	"context"
	"fmt"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

func TestVerifyNamesAnAncestorOnlyToAnAdministratorOfAll(t *testing.T) {
	installed.Need(t, "git-lfs")
	c, admins := start(t, 1)
	root := admins[0]
	root.create()
	// Upkeep neither moves an LFS object nor puts it back, so the damage stays the parent's.
	work := c.Init(t)
	work.Git("lfs", "install", "--local")
	work.Commit(map[string]string{".gitattributes": "logo filter=lfs\n"})
	work.Git("remote", "add", "origin", c.Servers[0].Remote("acme/web"))
	work.Commit(map[string]string{"logo": "logo"})
	work.Git("push", "origin", "main:art")
	root.ok("POST repos/acme/web/forks", `{"name": "ann/fork"}`)
	store := buckettest.Open(t, c.Bucket, "vandal")
	listed, err := bucket.ListAll(t.Context(), store, wal.DataPrefix)
	key := ""
	for _, o := range listed {
		if _, isLFS := wal.Repo("acme/web").ParseLFSKey(o.Key); isLFS && o.Size > 0 && err == nil {
			key = o.Key
			_, err = bucket.Write(t.Context(), store, key, []byte("LOGO"))
		}
	}
	if err != nil || key == "" {
		t.Fatal("no object was damaged:", err)
	}
	if _, told := root.try("POST repos/ann/fork/verify", ""); !strings.Contains(told, key) {
		t.Errorf("an administrator of all is told %s, want %s", told, key)
	}
	ann := root.with(c.Mint(auth.Grant{Access: auth.Admin, Repos: []string{"ann/*"}}))
	if _, told := ann.try("POST repos/ann/fork/verify", ""); strings.Contains(told, "acme/web") || !strings.Contains(told, path.Base(key)) {
		t.Errorf("the fork's administrator is told %s, want only the last part of %s", told, key)
	}
}

func TestDamageNamesNoOtherRepository(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, shared := wal.Repo("acme/web").NewKey(0, wal.KindPack), wal.Repo("acme/we").NewKey(0, wal.KindPack)
		_, web := newUpkeep(t, time.Hour)
		x := &exchange{caller: web}
		const form = "%w: %s is there; it has lost its pin on %s, which a sweep of %s may delete; run: kedge repo gc acme/web"
		told := x.explain(fmt.Errorf(form, jobs.ErrDamaged, own, shared, "acme/we")).Message
		equal(t, "the message", told, fmt.Errorf(form, jobs.ErrDamaged, own, path.Base(shared), "ANCESTOR").Error())
	})
}

func TestLossInAnAncestorsLogNamesNoAncestor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hidden = wal.Repo("hidden/zebra")
		lost := &loss.Error{Repo: hidden, Link: bucket.Link{Key: hidden.NewKey(0, wal.KindPack)}}
		_, web := newUpkeep(t, time.Hour)
		x := &exchange{caller: web}
		var cancel context.CancelFunc
		x.ctx, cancel = context.WithCancel(t.Context())
		cancel() // So nothing is logged.
		for _, err := range []error{lost, fmt.Errorf("%w: read the holds of %s: %w", jobs.ErrDamaged, hidden, lost)} {
			if told := x.explain(err).Message; strings.Contains(told, "zebra") || !strings.Contains(told, path.Base(lost.Link.Key)) {
				t.Errorf("a fork's client is told %q, want only the last part of the key", told)
			}
		}
	})
}
