package upload

import (
	"context"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/bufpool"
	"kedge.dev/kedge/internal/git/pktline"
)

var sectionBuffers bufpool.Pool[[]byte]

// listRefs answers ls-refs.
func (s *Server) listRefs(ctx context.Context, out *response, repo Repository, req *Request, cache *Cache) error {
	section := sectionBuffers.Get()
	l := lister{ctx: ctx, out: out, repo: repo, req: req, ends: &cache.sections, disk: s.listings, section: *section}
	defer func() {
		*section = l.section
		sectionBuffers.Put(section)
	}()
	begun, prefixes := time.Now(), disjoint(req.Prefixes)
	if slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix("HEAD", p) }) {
		if err := listHead(out, repo, req); err != nil {
			return err
		}
	}
	for _, prefix := range prefixes {
		if !strings.HasPrefix(prefix, "refs/") && !strings.HasPrefix("refs/", prefix) {
			continue
		}
		if err := l.list(prefix); err != nil {
			return err
		}
	}
	if err := l.verifyCached(begun); err != nil {
		return err
	}
	out.controlPacket(pktline.Flush)
	return nil
}

// disjoint sorts prefixes and drops each that a shorter one covers, so that
// scanning them in turn yields refs in order and none twice.
func disjoint(prefixes []string) []string {
	if len(prefixes) == 0 {
		return []string{""}
	}
	var kept []string
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(kept) == 0 || !strings.HasPrefix(prefix, kept[len(kept)-1]) {
			kept = append(kept, prefix)
		}
	}
	return kept
}

func listHead(out *response, repo Repository, req *Request) error {
	head, born, err := repo.Ref(repo.DefaultBranch())
	if err != nil {
		return err
	}
	target := ""
	if req.symrefs {
		target = " symref-target:" + repo.DefaultBranch()
	}
	if born {
		head.Name = "HEAD"
		out.lines(appendRef(nil, req, head, target))
	} else if req.unborn && req.symrefs {
		out.line("unborn HEAD" + target + "\n")
	}
	return nil
}

func appendRef(dst []byte, req *Request, ref git.Ref, attributes string) []byte {
	line := append(ref.ID.AppendHex(pktline.Begin(dst)), ' ')
	line = append(append(line, ref.Name...), attributes...)
	if req.peel && !ref.Peeled.IsZero() {
		line = ref.Peeled.AppendHex(append(line, " peeled:"...))
	}
	return pktline.End(append(line, '\n'), len(dst))
}
