package upload

import (
	"context"
	"errors"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pktline"
)

// listRefs answers ls-refs with one scan for each distinct prefix.
func listRefs(ctx context.Context, out *response, repo Repository, req *Request) error {
	prefixes := disjoint(req.Prefixes)
	if slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix("HEAD", p) }) {
		if err := listHead(out, repo, req); err != nil {
			return err
		}
	}
	for _, prefix := range prefixes {
		if !strings.HasPrefix(prefix, "refs/") && !strings.HasPrefix("refs/", prefix) {
			continue
		}
		for ref, err := range repo.Refs(prefix) {
			if err = errors.Join(err, out.failure(), ctx.Err()); err != nil {
				return err
			}
			listRef(out, req, ref, "")
		}
	}
	out.punctuate(pktline.Flush)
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
	head, born, err := repo.Ref(repo.Head())
	if err != nil {
		return err
	}
	target := ""
	if req.symrefs {
		target = " symref-target:" + repo.Head()
	}
	if born {
		head.Name = "HEAD"
		listRef(out, req, head, target)
	} else if req.unborn && req.symrefs {
		out.line("unborn HEAD" + target + "\n")
	}
	return nil
}

func listRef(out *response, req *Request, ref git.Ref, attributes string) {
	if !req.peel || ref.Peeled.IsZero() {
		out.idLine("", ref.ID, " ", ref.Name, attributes)
		return
	}
	var peeled [2 * git.IDBytes]byte
	out.idLine("", ref.ID, " ", ref.Name, attributes, " peeled:", string(ref.Peeled.AppendHex(peeled[:0])))
}
