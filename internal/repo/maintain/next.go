package maintain

import "time"

// A Job is a kind of upkeep. [Next] says when each runs, and work.go what it does.
type Job string

const (
	noJob Job = ""

	// Someone waits for these.
	jobGC           Job = "gc" // or a purge
	jobDryRun       Job = "dry run"
	jobVisit        Job = "visit" // the collection that the sweep of all repositories makes of one
	jobAwaitedRound Job = "awaited round"

	// The committer times the rounds, chooses the primary, and writes the checkpoints.
	jobRound      Job = "round"
	jobCheckpoint Job = "checkpoint"
	jobQuiet      Job = "quiet"
	jobResign     Job = "resign"

	// Any server does these.
	jobLook         Job = "look"
	jobStandIn      Job = "stand in"
	jobCheckDerived Job = "check derived"
	jobStepDown     Job = "step down"

	// The primary does all the others.
	jobFold      Job = "fold"
	jobLeftovers Job = "fold leftovers"
	jobSnapshot  Job = "snapshot"
	jobSeal      Job = "seal"
	jobCollect   Job = "collect"
	jobGraph     Job = "graph"
	jobMerge     Job = "merge"
	jobDerive    Job = "derive"
	jobClose     Job = "close"
	jobDeriveAll Job = "derive all"
	jobSweep     Job = "sweep"
)

// Next returns a job that a server should start now for a repository, beside those under way, or noJob.
// It is asked until it has none, after every change of the state, and each second while time can matter.
//
// While pushes come, the primary's jobs follow each other as in the first lines, and once they have stopped as in the last:
//
//	round → fold → snapshot
//	             → seal
//	             → collect → sweep
//	             → merge → merge ... → derive
//	quiet → snapshot
//	      → fold leftovers → seal → graph → merge → merge ... → close → derive all, sweep
//
// No rule makes a fold or a checkpoint wait for another kind of job, so they keep up beside any that takes hours.
func Next(s *state) Job {
	p := &s.primary
	switch {
	case s.asked() != noJob:
		return s.asked()
	case s.awaited.isLate(s.now) && !s.has(jobAwaitedRound):
		return jobAwaitedRound

	// A checkpoint is smaller once its round's fold has landed. A round that began beside the last checkpoint gets none.
	case s.endedRound > s.ended[jobCheckpoint] && !s.has(jobCheckpoint):
		return jobCheckpoint
	case s.isPacing() && s.pace.rival.hasLasted(s.now, urgentGap): // Until then, it may be a swap of this server's that is not yet answered.
		return jobResign
	case s.isRoundDue() && !s.has(jobQuiet, jobResign):
		return jobRound
	case s.isPacing() && s.isAloneSince(s.pace.quietAt):
		return jobQuiet

	case s.isLookDue() && !s.has(jobLook):
		return jobLook
	case s.follows(jobStandIn, s.stalled):
		return jobStandIn
	case s.follows(jobCheckDerived, s.unprepared):
		return jobCheckDerived
	case s.isTending() && p.rival.hasLasted(s.now, p.patience()):
		return jobStepDown

	case s.followsBeside(jobFold, p.roundOrdered):
		return jobFold
	case s.follows(jobLeftovers, p.quietOrdered):
		return jobLeftovers
	case s.follows(jobSnapshot, s.ended[jobFold], p.quietOrdered):
		return jobSnapshot
	case s.follows(jobSeal, s.ended[jobFold], s.ended[jobLeftovers]):
		return jobSeal
	case s.follows(jobCollect, s.ended[jobFold]) && !s.has(jobGC):
		return jobCollect
	case s.follows(jobGraph, s.ended[jobLeftovers]) && !s.has(jobSeal):
		return jobGraph
	case s.followsBeside(jobMerge, s.ended[jobFold], s.ended[jobGraph], p.packsChanged) && !p.mergeFailed && !s.isBeforeQuietMerges():
		return jobMerge
	case s.follows(jobDerive, p.mergesPaused) && !s.has(jobSeal): // It would give graphs to packs that are about to be emptied.
		return jobDerive
	case s.follows(jobClose, p.mergesDone):
		return jobClose
	case s.follows(jobDeriveAll, s.ended[jobClose]):
		return jobDeriveAll
	case len(p.plans) > 0 && s.now.Sub(p.plans[0].at) >= sweepGrace && !s.has(jobSweep):
		return jobSweep
	}
	return noJob
}

// isObsolete reports whether a job under way is to be abandoned. A gc does all that a visit or a routine collection would.
func isObsolete(s *state, r *run) bool {
	switch r.job {
	case jobVisit:
		return s.isRunning(jobGC)
	case jobCollect:
		if s.has(jobGC) {
			return true
		}
	}
	return r.job.isOfPrimary() && r.started < s.stopped
}

func (j Job) isOfPrimary() bool {
	switch j {
	case jobGC, jobDryRun, jobVisit, jobAwaitedRound, jobRound, jobCheckpoint, jobQuiet, jobResign, jobLook, jobStandIn, jobCheckDerived, jobStepDown:
		return false
	}
	return true
}

func (s *state) isBeforeQuietMerges() bool {
	return s.primary.order.Quiet && s.has(jobLeftovers, jobSeal, jobGraph)
}

// isRoundDue is for a committer.
func (s *state) isRoundDue() bool {
	c := &s.pace
	switch {
	case !s.wantsRound():
		return false
	case c.unordered.bytes >= urgentBytes:
		return true
	case c.isHurried, c.unordered.urgent(), s.unstored().urgent():
		return s.now.Sub(c.lastRound) >= urgentGap
	case s.now.Before(c.roundAt):
		return false
	}
	isCommitting := !c.tookOver && s.now.Sub(s.commits.at) < urgentGap
	return isCommitting || s.isAloneSince(c.roundAt)
}

func (s *state) wantsRound() bool {
	return s.isCommitter() && s.commits.last > s.began[jobRound] && s.isBehind()
}

// isBehind reports whether there is enough for a round, and this is the server to order one.
func (s *state) isBehind() bool {
	return (s.pace.unordered.due() || s.unstored().due()) && (s.commits.isLeading || s.unstored().overdue())
}

// unstored is what no checkpoint has, or is about to have.
func (s *state) unstored() backlog {
	if s.has(jobRound, jobCheckpoint) {
		return backlog{}
	}
	return s.commits.unstored
}

// isAloneSince reports whether a look since some time has found no other committer. A server is told only of its own commits.
func (s *state) isAloneSince(t time.Time) bool {
	return !s.seen.at.Before(t) && s.pace.rival.since.IsZero()
}

// isLookDue reports whether a rule is waiting to know how the log stands.
func (s *state) isLookDue() bool {
	at := func(t time.Time) bool { return !s.now.Before(t) && s.seen.at.Before(t) }
	switch {
	case s.wantsRound() && at(s.pace.roundAt), s.isPacing() && at(s.pace.quietAt):
		return true
	case s.awaited != nil && !s.has(jobAwaitedRound) && at(s.seen.at.Add(busyGap)):
		return true
	case s.stall.patience > 0 && (s.stall.from.at.IsZero() || at(s.stall.from.at.Add(s.stall.patience))):
		return true
	}
	// A primary with no peers hears of nothing.
	return s.isTending() && !s.isCommitter() && s.now.Sub(s.seen.at) >= roundGap && s.now.Sub(s.primary.orderedAt) >= roundGap
}
