package upload

import (
	"context"
	"io"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pktline"
)

// listRefs answers ls-refs.
func (s *Server) listRefs(ctx context.Context, out *response, repo Repository, req *Request, cache *Cache) error {
	peeling := noPeeling
	if req.peel {
		peeling = peeledAttribute
	}
	l := s.newLister(ctx, out, repo, peeling, cache)
	defer l.close()
	prefixes := disjoint(req.Prefixes)
	if listsHead(prefixes) {
		if err := l.listHead(req); err != nil {
			return err
		}
	}
	for _, prefix := range prefixes {
		if !mayHaveRefs(prefix) {
			continue
		}
		if err := l.list(prefix, prefix); err != nil {
			return err
		}
	}
	return l.finish()
}

func listsHead(prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix("HEAD", p) })
}

func mayHaveRefs(prefix string) bool {
	return strings.HasPrefix(prefix, "refs/") || strings.HasPrefix("refs/", prefix)
}

// AdvertiseV0 writes the refs and capabilities that open a fetch in protocol v0. Errors are as for Serve.
func (s *Server) AdvertiseV0(ctx context.Context, w io.Writer, repo Repository, cache *Cache, h git.Hash) error {
	head, born, err := repo.Ref(repo.DefaultBranch())
	if err != nil {
		return err
	}
	l := s.newLister(ctx, newResponse(w), repo, peeledLine, cache)
	defer l.close()
	if !born {
		return l.out.close(l.advertise(h, capabilitiesV0(h), nil))
	}
	l.out.idLine("", head.ID, " HEAD\x00", capabilitiesV0(h), " symref=HEAD:", head.Name)
	if err := l.list("refs/", "refs/"); err != nil {
		return l.out.close(err)
	}
	return l.out.close(l.finish())
}

// AdvertisePush writes the refs and capabilities that open a push, and then commits that have no name. A client
// that has none of the listed commits uploads all its history, and one that is behind the default branch has
// only an earlier value of it. Errors are as for Serve.
func (s *Server) AdvertisePush(ctx context.Context, w io.Writer, repo Repository, cache *Cache, h git.Hash, capabilities string, haves []git.ID) error {
	if err := cost.Of(ctx).Reserve("answer", responseBytes); err != nil {
		return err
	}
	l := s.newLister(ctx, newResponse(w), repo, noPeeling, cache)
	defer l.close()
	return l.out.close(l.advertise(h, capabilities, haves))
}

// advertise lists all refs. The first line carries the capabilities, even if there is no ref.
func (l *lister) advertise(h git.Hash, capabilities string, haves []git.ID) error {
	first, rest := pktline.Append(nil, h.Hex(git.ID{})+" capabilities^{}\x00"+capabilities+"\n"), pastAllNames
	for ref, err := range l.repo.Refs("refs/", "") {
		if err != nil {
			return err
		}
		first = l.appendRef(nil, ref, "\x00"+capabilities)
		rest = ref.Name + "\x00"
		break
	}
	l.out.lines(first)
	if err := l.list("refs/", rest); err != nil {
		return err
	}
	for _, id := range haves {
		l.out.idLine("", id, " .have")
	}
	return l.finish()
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

func (l *lister) listHead(req *Request) error {
	out, repo := l.out, l.repo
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
		out.lines(l.appendRef(nil, head, target))
	} else if req.unborn && req.symrefs {
		out.line("unborn HEAD" + target + "\n")
	}
	return nil
}

// A peeling is how a listing shows what an annotated tag leads to.
type peeling uint8

const (
	noPeeling peeling = iota
	peeledAttribute
	peeledLine
)

func (l *lister) appendRef(dst []byte, ref git.Ref, attributes string) []byte {
	line := append(ref.ID.AppendHex(pktline.Begin(dst)), ' ')
	line = append(append(line, ref.Name...), attributes...)
	if l.peeling == peeledAttribute && !ref.Peeled.IsZero() {
		line = ref.Peeled.AppendHex(append(line, " peeled:"...))
	}
	dst = pktline.End(append(line, '\n'), len(dst))
	if l.peeling == peeledLine && !ref.Peeled.IsZero() {
		return l.appendRef(dst, git.Ref{Name: ref.Name, ID: ref.Peeled}, "^{}")
	}
	return dst
}
