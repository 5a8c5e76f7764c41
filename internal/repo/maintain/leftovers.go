package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/fork"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A purge ends by looking at what is in the bucket, so a second run finds whatever the first has found.

var errOutsiderHas = errors.New("it, or a deleted repository of its name, has the objects too, and is not known to be a fork of this one; purge it")

// An audit looks at the files of one name.
type audit struct {
	*family
	remover
	m *relative
	// clean and dirty are the keys that repositories have searched.
	clean, dirty map[string]bool
}

// auditAll sweeps every name that may have had the objects, and notes why any still may.
func (f *family) auditAll(ctx context.Context) error {
	clean, dirty := map[string]bool{}, map[string]bool{}
	var names []*relative
	for _, m := range f.members {
		for _, key := range slices.Concat(m.cleared.keys, m.others.searched) {
			clean[key] = true
		}
		for _, key := range slices.Concat(m.has.keys, m.others.keys) {
			dirty[key] = true
		}
		if m.err == nil && m.cleared.from > 0 {
			names = append(names, m)
		}
	}
	return f.each(ctx, names, func(ctx context.Context, r remover, m *relative) (err error) {
		m.left, err = audit{f, r, m, clean, dirty}.run(ctx)
		return err
	})
}

// run returns why the name may still have the objects, or nothing.
func (a audit) run(ctx context.Context) (reason string, err error) {
	m := a.m
	isOurs := m.isWhole || !m.isAlive
	var keepsLFS string
	if a.covers(m.repo) && (isOurs || len(m.others.objects) == 0) {
		a.breaksClones = isOurs
		if keepsLFS, err = a.erase(ctx, isOurs); err != nil {
			return "", err
		}
	}
	if len(m.others.objects) > 0 {
		return errOutsiderHas.Error(), nil
	} else if keepsLFS != "" {
		return keepsLFS, nil
	}
	var (
		left   []string
		claims []fork.Claim
	)
	err = a.Step(ctx, jobs.TaskSweep, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		if left, err = a.leftovers(ctx, snap); err == nil && len(left) > 0 {
			claims, err = a.family.Forks.Claims(ctx, snap.State)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	for _, claim := range claims {
		if reason, err = a.askMembers(ctx, claim, &left); reason != "" || err != nil {
			return reason, err
		}
	}
	if m.isAlive && m.isAncestor && !m.isWhole { // It goes on replacing files, and lending them.
		left = slices.DeleteFunc(left, func(key string) bool { return !a.dirty[key] })
	}
	if len(left) == 0 {
		return "", nil
	}
	cause := "was written during the purge, or is kept for a running clone"
	if slices.ContainsFunc(claims, func(c fork.Claim) bool { return c.Files.Has(left[0]) }) {
		cause = "is still pinned, though no fork that could be read uses it"
	}
	return fmt.Sprintf("it does not give the objects out, but %d of its files may have them, such as %s, which %s; purge again", len(left), left[0], cause), nil
}

// erase sweeps the name, and tells the copies of the bucket. It returns why an LFS object stays, if one does.
func (a audit) erase(ctx context.Context, hasty bool) (reason string, _ error) {
	note, err := a.sweepNow(ctx, hasty)
	if err != nil {
		return "", err
	}
	keeper, key, err := a.eraseLFS(ctx, note)
	if err != nil {
		return "", err
	}
	a.m.note = note
	if _, err := bucket.Write(ctx, a.Bucket, a.Repo.NewPurgeNote(), note.Encode()); err != nil || keeper == "" {
		return "", err
	}
	if keeper == a.Repo {
		return fmt.Sprintf("it, or a deleted repository of its name, has the LFS object %s too; purge it", key.OID), nil
	}
	return fmt.Sprintf("it does not give the LFS object %s out, but keeps it for %s; purge that", key.OID, a.nameOf(keeper)), nil
}

func (a audit) nameOf(repo wal.Repo) string {
	if !a.covers(repo) {
		return "a repository outside this token"
	}
	return string(repo)
}

// leftovers returns the name's old files that nothing has shown to be free of the objects.
func (a audit) leftovers(ctx context.Context, snap *replica.Snapshot) (left []string, _ error) {
	own, err := planWithoutForks(ctx, a.job, snap)
	if err != nil {
		return nil, err
	}
	for o, err := range bucket.Objects(ctx, a.Bucket, a.Repo.DataPrefix(), "") {
		if err != nil {
			return nil, err
		}
		g, inLog := a.Repo.GenerationOf(o.Key)
		isClean := a.clean[o.Key] || (!a.m.isWhole && own.named[o.Key])
		isOld := g < a.m.cleared.from || (a.m.isWhole && g == a.m.cleared.from && wal.KindOf(o.Key) == wal.KindRollup)
		if inLog && wal.MayHoldObjects(o.Key) && (a.dirty[o.Key] || (isOld && !isClean)) {
			left = append(left, o.Key)
		}
	}
	return left, nil
}

// askMembers takes from left the files that a claim's forks show to be free of the objects. It returns a reason if one shows that they are not.
func (a audit) askMembers(ctx context.Context, claim fork.Claim, left *[]string) (reason string, _ error) {
	if !slices.ContainsFunc(*left, claim.Files.Has) {
		return "", nil
	}
	members, err := a.family.Forks.Members(ctx, claim)
	for i := 0; i < len(members) && err == nil && slices.ContainsFunc(*left, claim.Files.Has); i++ {
		var has stock
		j := a.family.newJob(members[i], jobs.BackgroundAttempts, nil)
		err = j.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			has, err = a.takeStock(ctx, snap, fork.Lines(snap.State))
			return err
		})
		j.Close()
		switch name := a.nameOf(members[i]); {
		case ctx.Err() != nil || endsPurge(err):
			return "", cmp.Or(err, ctx.Err())
		case err != nil:
			return fmt.Sprintf("it does not give the objects out, but keeps files that may have them for %s, which cannot be read; repair that", name), nil
		case slices.ContainsFunc(has.keys, func(key string) bool { return slices.Contains(*left, key) }):
			return fmt.Sprintf("it does not give the objects out, but keeps files that have them for %s; purge that", name), nil
		}
		*left = slices.DeleteFunc(*left, func(key string) bool { return !a.dirty[key] && slices.Contains(has.searched, key) })
	}
	return "", err
}
