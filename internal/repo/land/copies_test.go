package land

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// An earlier release has squashed a change at the time 200, with no mark. It has since been reverted.
func TestUnmarkedCopyStandsOnlyForItsOwnSource(t *testing.T) {
	t.Parallel()
	const lands, repeat, refused = "it lands", "it has landed", "builds on"
	ann := func(at int) git.Ident { return git.Ident(fmt.Sprintf("ann <ann> %d +0000", at)) }
	change := files{"root": "root", "flag": "on"}
	for name, c := range map[string]struct {
		authored, committed int
		// isRecorded gives the copy the one row that format 9's release wrote, for another source.
		isRecorded, hasWorkBeneath, hasWorkAbove bool
		want                                     string
	}{
		"the source":                {authored: 100, committed: 100, want: repeat},
		"amended before it landed":  {authored: 100, committed: 150, want: repeat},
		"from a clock that is fast": {authored: 300, committed: 300, want: repeat},
		"amended on a fast clock":   {authored: 100, committed: 205, want: repeat},
		"work on the source":        {authored: 100, committed: 100, hasWorkAbove: true, want: refused},
		"amended or picked since":   {authored: 100, committed: 261, want: lands},
		"picked onto other work":    {authored: 100, committed: 150, hasWorkBeneath: true, hasWorkAbove: true, want: lands},
		"a row names another":       {authored: 100, committed: 150, isRecorded: true, want: lands},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				made := w.keepAs(ann(c.authored), git.Ident("server <> 200 +0000"), change, w.root)
				if c.isRecorded {
					at, first := w.state().Position, w.keep(change, w.root)
					w.log(wal.Entry{Since: at, Generation: w.state().Generation, Push: &wal.Push{
						Updates: []wal.Update{{Name: git.DefaultBranch, Old: w.root, New: made}},
						Stack: &wal.Stack{Landings: []wal.Landing{{
							ID: wal.RequestID{1}, Since: at, Landed: wal.Landed{Source: first, New: made}, Successors: []wal.Successor{{Commit: made, Of: []git.ID{first}}},
						}}},
					}})
				}
				w.moveTo(w.keep(files{"root": "root"}, made))
				source, all := w.root, files{"root": "root"}
				if c.hasWorkBeneath {
					all["beneath"] = "1"
					source = w.keep(all, source)
				}
				all["flag"] = "on"
				source = w.keepAs(ann(c.authored), ann(c.committed), all, source)
				if c.hasWorkAbove {
					all["above"] = "1"
					source = w.keep(all, source)
				}
				result, err := w.trySquash(source)
				got := lands
				if err != nil {
					got = err.Error()
				} else if result.NoChange != nil {
					got = repeat
				}
				if !strings.Contains(got, c.want) {
					t.Errorf("got %q, want %q", got, c.want)
				}
			})
		})
	}
}

func (w *world) trySquash(source git.ID) (Result, error) {
	must(w.target.ConfirmHead(w.Context()))
	return w.lander.Do(context.Background(), w.target, Request{
		Change: Change{Branch: git.DefaultBranch, Strategy: Squash, Source: source}, Grant: &auth.Grant{}, DryRun: true,
	})
}

func TestTwinCommitsOfTheAPIAreNoCopies(t *testing.T) {
	t.Parallel()
	committer := git.Ident("bot <> 200 +0000")
	for _, author := range []git.Ident{committer, git.Ident("ann <ann> 200 +0000")} {
		inWorld(t, func(w *world) {
			ahead := files{"root": "root", "ahead": "1"}
			w.moveTo(w.keep(ahead, w.keepAs(author, committer, files{"root": "root", "ahead": "1", "fix": "1"}, w.keep(ahead, w.root))))
			if result, err := w.trySquash(w.keepAs(author, committer, files{"root": "root", "fix": "1"}, w.root)); err != nil || result.NoChange != nil {
				t.Errorf("by %s got %+v, %v; want it to land", author, result, err)
			}
		})
	}
}

func TestCopyFromBeforeAChangeDoesNotStandForItsRevert(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		with, without, ann := files{"root": "root", "bad": "1"}, files{"root": "root"}, git.Ident("ann <ann> 100 +0000")
		bad := w.keep(with, w.root)
		forged := w.keepAs(ann, git.Ident("server <> 200 +0000"), without, w.keep(with, w.keep(without, w.root)))
		undo := w.keepAs(ann, ann, without, bad)
		w.moveTo(w.keep(with, bad, forged))
		if result, err := w.trySquash(undo); !strings.Contains(fmt.Sprint(err), "was made without") {
			t.Errorf("got %+v, %v; want a refusal", result, err)
		}
		result, err := w.lander.Do(context.Background(), w.target, Request{
			Change: Change{Branch: git.DefaultBranch, Strategy: Rebase, Source: undo}, Options: []string{revertOption + bad.String()}, Grant: &auth.Grant{}, DryRun: true,
		})
		if err != nil || result.NoChange != nil {
			t.Errorf("a server's revert got %+v, %v; want it to land", result, err)
		}
	})
}
