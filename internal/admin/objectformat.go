package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"kedge.dev/kedge/internal/git"
)

// hashOfRefs reports false if there are none, since a listing then does not tell.
func hashOfRefs(refs map[string]git.ID) (git.Hash, bool) {
	for _, id := range refs {
		if !id.IsZero() {
			return id.Hash(), true
		}
	}
	return git.SHA1, false
}

func otherFormat(source git.Hash) string {
	return fmt.Sprintf("the source's object format is %v, and the target's is %v; Git cannot mix the two, so choose another target, or delete this one", source, source.Other())
}

// checkFormat comes before an import changes anything.
func (m *importer) checkFormat(ctx context.Context) error {
	described, err := m.remote.Describe(ctx, string(m.Repo))
	switch h := m.wanted[0].ID.Hash(); {
	case isNotFound(err):
		return nil
	case err == nil && described.ObjectFormat != nil && *described.ObjectFormat != h:
		return errors.New("nothing was changed, since " + otherFormat(h))
	}
	return err
}

// matchFormats gives the cache the hash of the two sides, once both have been listed.
func (m *Mirror) matchFormats(ctx context.Context) error {
	source, sourceTells := hashOfRefs(m.from.refs)
	if told := m.from.described.ObjectFormat; told != nil {
		source, sourceTells = *told, true
	}
	target, targetTells := hashOfRefs(m.sender.target)
	if k, ok := m.to.(*kedgeTarget); ok && k.described.ObjectFormat != nil {
		target, targetTells = *k.described.ObjectFormat, true
	}
	switch {
	case !sourceTells:
		return m.cache.useHash(ctx, target)
	case targetTells && source != target && m.mayMakeAnew():
		return m.stranger(nil, fmt.Sprintf("the source's object format is %v, and the target's is %v", source, target))
	case targetTells && source != target:
		return &hold{reason: otherFormat(source), stranger: true}
	}
	return m.cache.useHash(ctx, source)
}

// mayMakeAnew reports whether --force can delete the target, which alone lets it change its hash.
func (m *Mirror) mayMakeAnew() bool {
	k, isKedge := m.to.(*kedgeTarget)
	return isKedge && k.exists && m.Other != nil
}

func (d gitDir) initBare(ctx context.Context, h git.Hash) error {
	return d.run(ctx, nil, io.Discard, "init", "--bare", "--template=", "--object-format="+h.String())
}

// ownHash returns that of a bare repository which this program has made. It is SHA1 if there is none yet.
func (d gitDir) ownHash(ctx context.Context) git.Hash {
	name, _ := d.output(ctx, nil, "config", "--file", "config", "extensions.objectformat") // It fails if that is not set.
	h, _ := git.ParseHash(name)
	return h
}

// empty keeps the folder, and so the lock. The refs go first.
func (d gitDir) empty() error {
	if err := os.RemoveAll(d.path("packed-refs")); err != nil {
		return err
	}
	left, err := os.ReadDir(string(d))
	for _, entry := range left {
		err = errors.Join(err, os.RemoveAll(d.path(entry.Name())))
	}
	return err
}
