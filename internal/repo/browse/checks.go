package browse

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/charset"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/push"
)

// maxChecks bounds those that are shown of one commit.
const maxChecks = 10_000

// CheckStates has the name of each [wal.CheckState], in order.
var CheckStates = []string{"pending", "success", "failure"}

// A Check is one actor's latest word on a commit, under a name.
type Check struct {
	Commit git.ID    `json:"commit"`
	Name   string    `json:"name"`
	State  string    `json:"state"`
	URL    string    `json:"url,omitempty"`
	Actor  string    `json:"actor"`
	Agent  string    `json:"agent,omitempty"`
	Time   time.Time `json:"time"`
}

func checkOf(c wal.Check) Check {
	return Check{c.Commit, c.Name, CheckStates[c.State], c.URL, c.Actor, c.Agent, time.UnixMilli(c.UnixMillis).UTC()}
}

// Checks returns the present checks of a commit, in order of name and actor.
func (r *Repository) Checks(commit git.ID) (checks []Check, _ error) {
	var bytes int64
	for c, err := range cost.Each(r.ctx, r.Now.Checks().Of(commit)) {
		bytes += int64(itemBytes + len(c.Name) + len(c.URL))
		if err := cmp.Or(err, cost.Of(r.ctx).Reserve("checks", bytes)); err != nil {
			return nil, err
		}
		if len(checks) == maxChecks {
			return nil, fmt.Errorf("the list of checks is %w", ErrTooLarge)
		}
		checks = append(checks, checkOf(c))
	}
	slices.SortFunc(checks, func(a, b Check) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Actor, b.Actor)) })
	return checks, nil
}

// A Wait is a landing that waits for its checks, or has done.
type Wait struct {
	// Position is where it began to wait.
	Position wal.Position `json:"position"`
	// State is "waiting", "landed" or "dropped".
	State  string `json:"state"`
	Source string `json:"source"`
	Commit git.ID `json:"commit"`
	Target string `json:"target"`
	Actor  string `json:"actor"`
	Agent  string `json:"agent,omitempty"`
	// Pending names the checks that it still needs. Events lack it.
	Pending []string `json:"pending,omitempty"`
	// Candidate is the merge queue's commit on whose checks it now depends. Events lack it too.
	Candidate git.ID `json:"candidate,omitzero"`
	// Failed is a commit of the queue's that has it, and has failed. The fault may be another change's.
	Failed git.ID `json:"-"`
	New    git.ID `json:"new,omitzero"`
	// Unchanged says that the target already had the change, and stayed at New.
	Unchanged bool   `json:"unchanged,omitempty"`
	Reason    string `json:"reason,omitempty"`

	ExactSource []byte `json:"source_base64,omitzero"`
	ExactTarget []byte `json:"target_base64,omitzero"`
}

func waitOf(w wal.WaitChange) Wait {
	shown := Wait{
		Position: w.Position, State: "waiting", Source: w.Source, Commit: w.Commit, Target: w.Branch,
		Actor: w.Actor, Agent: w.Agent, New: w.New, Reason: w.Reason, ExactSource: charset.Exact(w.Source), ExactTarget: charset.Exact(w.Branch),
	}
	if w.Reason != "" {
		shown.State = "dropped"
	} else if !w.New.IsZero() {
		shown.State = "landed"
	}
	return shown
}

// Waits returns a page of the landings that are waiting, in order of source, and whether there are more.
func (r *Repository) Waits(prefix, after string, limit int) (page []Wait, more bool, _ error) {
	for w, err := range cost.Each(r.ctx, r.scanWaits(prefix, after)) {
		switch {
		case err != nil:
			return nil, false, err
		case !r.showsWait(w.Source):
			continue
		case len(page) == limit:
			return page, true, nil
		}
		shown, err := r.presentWait(w)
		if err != nil {
			return nil, false, err
		}
		page = append(page, shown)
	}
	return page, false, nil
}

// presentWait says what a landing waits for now.
func (r *Repository) presentWait(w wal.Wait) (Wait, error) {
	shown := waitOf(wal.WaitChange{Wait: w})
	queue, _ := r.Now.QueueOf(w.Branch)
	shown.Candidate, shown.Failed = queue.CandidateOf(w.Position), queue.FailureOf(w.Position)
	for required := range r.Now.Settings.ChecksOf(w.Branch) {
		if state, err := r.Now.Checks().StateOf(w.Commit, required); err != nil {
			return shown, err
		} else if state != wal.CheckSuccess && !slices.Contains(shown.Pending, required.Name) {
			shown.Pending = append(shown.Pending, required.Name)
		}
	}
	return shown, nil
}

// scanWaits yields those under a prefix that are in the view's folder, or in that of the caller's own kept sources.
func (r *Repository) scanWaits(prefix, after string) iter.Seq2[wal.Wait, error] {
	folders := []string{cmp.Or(r.view.Name, r.view.Prefix), wal.KeptPrefix}
	slices.Sort(folders)
	if strings.HasPrefix(folders[1], folders[0]) {
		folders = folders[:1]
	}
	return func(yield func(wal.Wait, error) bool) {
		for _, folder := range folders {
			if !strings.HasPrefix(folder, prefix) && !strings.HasPrefix(prefix, folder) {
				continue
			}
			for w, err := range r.Now.Waits().Scan(max(prefix, folder), after) {
				if !yield(w, err) {
					return
				}
			}
		}
	}
}

// showsWait reports whether the caller sees the landing of a source. No view hides its own.
func (r *Repository) showsWait(source string) bool {
	return r.shows(source) || (r.grant != nil && wal.IsKeptFor(source, r.grant.Holder()))
}

// offerChecks adds what is wanted of an event's check and waits, and reports whether there was any. A check
// concerns no ref, so it is only for those who want all.
func (p *EventPage) offerChecks(shown *Event, e wal.Event) bool {
	if e.Check != nil && p.Wants("") {
		check := checkOf(*e.Check)
		check.Actor, check.Agent = e.Actor, e.Agent
		check.Time = shown.Time
		shown.Check = &check
		p.textBytes += itemBytes + len(check.Name) + len(check.URL)
	}
	for _, w := range e.Waits {
		if p.wantsWait(w.Wait) && len(shown.Waits) < push.MaxUpdates {
			wait := waitOf(w)
			movedTarget := func(l wal.Landed) bool { return l.Source == w.Commit }
			wait.Unchanged = !w.New.IsZero() && !w.IsIncluded && !slices.ContainsFunc(e.Landed, movedTarget)
			shown.Waits = append(shown.Waits, wait)
			p.updates++
			p.textBytes += itemBytes + len(w.Source) + len(w.Branch) + len(w.Reason)
		}
	}
	return shown.Check != nil || len(shown.Waits) > 0
}

func (p *EventPage) wantsWait(w wal.Wait) bool {
	if p.repo == nil {
		return p.Wants(w.Source) || p.Wants(w.Branch)
	}
	return p.Wants(w.Source) || (p.repo.showsWait(w.Source) && (p.Wants(w.Branch) || p.ref == "" || wal.Matches(p.ref, w.Source)))
}
