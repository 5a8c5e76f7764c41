package check

import (
	"slices"

	"kedge.dev/kedge/lab/torture/history"
)

// longAgo is a time at which a ref was seen that promises nothing any more.
const longAgo = history.Time(1)

// splitAtRestores returns one history of a repository for each branch of its
// log: what happened up to a restore, and then what happened before the backup
// and after the restore. Events and faults are in order of their starts.
func splitAtRestores(repo, faults []*history.Event) (branches [][]*history.Event) {
	for _, restore := range faults {
		if restore.Backup == nil || !restore.Strikes(repo[0]) {
			continue
		}
		var abandoned, continued []*history.Event
		for _, e := range repo {
			abandoned = appendAbandoned(abandoned, e, restore)
			continued = appendContinued(continued, e, restore)
		}
		if branches, repo = append(branches, abandoned), continued; len(repo) == 0 {
			return branches
		}
	}
	return append(branches, repo)
}

func appendAbandoned(branch []*history.Event, e, restore *history.Event) []*history.Event {
	switch {
	case e.End < restore.Start:
		return append(branch, e)
	case e.Start <= restore.End:
		return appendUndecided(branch, e)
	default:
		return branch
	}
}

func appendContinued(branch []*history.Event, e, restore *history.Event) []*history.Event {
	undone := restore.Backup.End < e.Start && lastEffect(e) < restore.Start
	switch {
	case e.End < restore.Backup.Start:
		return append(branch, e)
	case undone:
		return branch
	case e.Start <= restore.End:
		return appendUndecided(branch, e)
	case e.Seen != 0 && e.Seen <= restore.End:
		later := *e
		later.Seen = longAgo
		return append(branch, &later)
	default:
		return append(branch, e)
	}
}

// appendUndecided adds a request that was under way during a backup or a restore,
// whose answer may be that of either branch. So a push may apply, and a read says nothing.
func appendUndecided(branch []*history.Event, e *history.Event) []*history.Event {
	decided := []history.Outcome{history.OK, history.Conflict, history.Missing}
	switch {
	case e.Kind == history.Push && slices.Contains(decided, e.Outcome):
		push := *e
		push.Outcome = history.Unknown
		return append(branch, &push)
	case e.Kind == history.Push, e.Outcome == history.Wrong:
		return append(branch, e)
	default:
		return branch
	}
}
