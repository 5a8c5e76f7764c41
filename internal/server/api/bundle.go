package api

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
	"kedge.dev/kedge/internal/server/reply"
)

// DefaultBranchHeader names the default branch, which a bundle cannot.
const DefaultBranchHeader = "Kedge-Default-Branch"

// getBundle sends every ref of a position but the servers' own, and what they reach, as a Git bundle.
func getBundle(x *exchange) error {
	at, err := x.position("at")
	if err != nil {
		return err
	}
	if !x.grant.Shown().IsZero() {
		return problem(http.StatusForbidden, "a bundle holds all refs, and the token is limited to a view")
	}
	var found bool
	err = x.caller.WithSnapshot(x.ctx, x.caller.ReadEvenDeleted, x.w.Begun, func(s *replica.Snapshot) error {
		found = true
		s.KeepObjects()
		return sendBundle(x, s, cmp.Or(at, s.Position))
	})
	if !found && x.explain(err).Status == http.StatusNotFound {
		if lost := requireLog(x); errors.Is(lost, wal.ErrLostIndex) {
			return lost
		}
	}
	return err
}

func sendBundle(x *exchange, s *replica.Snapshot, at wal.Position) error {
	if at > s.Position {
		return problem(http.StatusNotFound, "position %d not found: the log ends at %d", at, s.Position)
	}
	if err := history.CheckReadable(s.State, at); err != nil {
		return err
	}
	undone, err := history.Undo(x.ctx, s.State, s.ReadFile, at)
	if err != nil {
		return err
	}
	if at < s.Log.Banned.Position {
		objects := s.ObjectsEvenDeleted(x.ctx)
		for name, id := range undone {
			_, found, err := objects.Find(id)
			if err := cmp.Or(err, cost.Check(x.ctx)); err != nil {
				return err
			}
			if !found && !id.IsZero() {
				return problem(http.StatusGone, "the value of %s at position %d has been purged", name, at)
			}
		}
	}
	x.setPosition(at)
	defaultBranch, _ := s.DefaultBranchAt(at) // If it has been forgotten, the bundle names none.
	x.w.Header().Set(DefaultBranchHeader, defaultBranch)
	x.w.Stream("application/x-git-bundle")
	if x.r.Method == http.MethodHead {
		return nil
	}
	out := bufio.NewWriterSize(x.w, reply.ChunkBytes)
	// The refs' values are kept, in a slice that grows.
	if err := cost.Of(x.ctx).Reserve("tips", 2*git.MaxIDBytes*s.RefStats.Count); err != nil {
		return err
	}
	tips, err := writeBundleRefs(out, s.ObjectHash, cost.Each(x.ctx, history.Refs(s.State, undone)), defaultBranch)
	if err != nil {
		return err
	}
	if len(tips) == 0 {
		_, _ = out.Write((&compose.Pack{Hash: s.ObjectHash}).Bytes()) // Flush returns the error.
	} else if err := upload.WritePack(x.ctx, out, s.ObjectsEvenDeleted(x.ctx), s.NoteLongRead, tips); err != nil {
		return err
	}
	return out.Flush()
}

// writeBundleRefs returns the distinct values of the refs.
func writeBundleRefs(out *bufio.Writer, h git.Hash, refs iter.Seq2[git.Ref, error], defaultBranch string) (tips []git.ID, err error) {
	fmt.Fprint(out, push.BundleSignature(h))
	for ref, err := range refs {
		if err != nil {
			return nil, err
		}
		if wal.IsServersRef(ref.Name) {
			continue
		}
		if ref.Name == defaultBranch {
			fmt.Fprintln(out, ref.ID, "HEAD")
		}
		if _, err := fmt.Fprintln(out, ref.ID, ref.Name); err != nil {
			return nil, err
		}
		if len(tips) == 0 || ref.ID != tips[len(tips)-1] {
			tips = append(tips, ref.ID)
		}
	}
	_, err = fmt.Fprintln(out)
	slices.SortFunc(tips, git.ID.Compare)
	return slices.Compact(tips), err
}
