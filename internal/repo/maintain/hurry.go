package maintain

import (
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

// One processor searches for deltas, looks for garbage, or adds commits to the graph, at the pace of about a thousand small
// pushes a second. Upkeep is in a hurry while the log is faster than that, which is hurryEntries in hurryTime.
// Repacks then only copy, even those that have begun, and are previewed. Generations are closed and swept, but
// unreachable objects stay, and the graph waits. Later work makes up for it, and if the hurry
// does not end, a collection is made all the same once it is a retention window late, or minPostponement.
const (
	hurryEntries = 4096
	hurryTime    = 4 * time.Second

	minPostponement = time.Hour
)

// A pace is where and when the log's speed was last judged.
type pace struct {
	from  wal.Position
	since time.Time
}

// notePaceLocked is called with the position of each commit. A hurry ends only by its timer, and not
// with the worker, which comes and goes even under load.
func (s *Service) notePaceLocked(repo wal.Repo, p *pace, at wal.Position) {
	inTime := time.Since(p.since) < hurryTime
	if inTime && at < p.from+hurryEntries {
		return
	}
	*p = pace{from: at, since: time.Now()}
	if !inTime {
		return
	}
	if end, hurried := s.hurried.Load(repo); hurried {
		end.(*time.Timer).Reset(2 * hurryTime)
		return
	}
	s.hurried.Store(repo, time.AfterFunc(2*hurryTime, func() { s.hurried.Delete(repo) }))
	s.config.Log.Info("the log is too fast for all of upkeep, so delta searches and the collection of garbage will wait", "repo", repo)
}

// inHurry is never true of work that someone has asked for.
func (j *job) inHurry() bool {
	if !j.Unasked {
		return false
	}
	_, hurried := j.hurried.Load(j.Repo)
	return hurried
}

// mayPostpone reports whether a collection that is due should wait for the end of a hurry.
func (c collector) mayPostpone(s *wal.State) bool {
	overdue := c.olderThan(s, c.retain+max(c.retain, minPostponement))
	return c.inHurry() && overdue <= max(s.Expired, s.Born)
}
