package api

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/trail"
	"kedge.dev/kedge/internal/server/revocation"
)

// A page of the trail ends once it has looked at maxScannedRecords, even if it is empty.
const maxScannedRecords = 200_000

// Audit is a page of a name's audit trail, oldest first.
type Audit struct {
	Page
	Events []browse.Event `json:"events"`
}

type auditQuery struct {
	trail.Query
	ref, actor string
}

func readAuditQuery(x *exchange) (q auditQuery, err error) {
	q.actor = x.query.Get("actor")
	if ref := x.query.Get("ref"); ref != "" {
		if q.ref, err = checkPattern(ref); err != nil {
			return q, err
		}
	}
	if from := x.query.Get("from"); from != "" {
		if q.From, err = time.Parse(time.RFC3339, from); err != nil {
			return q, invalid("from must be a time such as 2027-01-31T12:00:00Z")
		}
	}
	q.After, err = x.position("after")
	return q, err
}

// wants keeps a loss for every actor, since it may have been of theirs.
func (q auditQuery) wants(e wal.Event) bool {
	hasLanded := slices.ContainsFunc(e.Landed, func(l wal.Landed) bool { return l.Actor == q.actor })
	isTheirs := q.actor == "" || e.Actor == q.actor || hasLanded || e.Kind == wal.EventLost
	return isTheirs && !time.UnixMilli(e.UnixMillis).Before(q.From)
}

func listAudit(x *exchange) error {
	q, err := readAuditQuery(x)
	if err != nil {
		return err
	}
	return x.caller.WithSnapshot(x.ctx, x.caller.ReadName, nil, func(s *replica.Snapshot) error {
		first, isKnown := firstKnown(s.State)
		if revocation.Unlimited(x.grant) {
			first, isKnown = 1, s.Position > 0
		}
		if !isKnown {
			return access.ErrNotFound
		}
		q.After = max(q.After, first-1)
		page := browse.EventPage{Limit: x.limit(), Wants: func(ref string) bool { return q.ref == "" || wal.Matches(q.ref, ref) }}
		answer, scanned := Audit{Page: Page{Position: s.Position}}, 0
		err := trail.Read(x.ctx, x.Bucket, s, q.Query, func(e wal.Event) (goOn bool, err error) {
			if q.wants(e) {
				err = page.Offer(x.ctx, e)
			}
			scanned += 1 + len(e.Updates)
			if page.Full() || scanned >= maxScannedRecords {
				answer.Next = fmt.Sprint(e.Position)
			}
			return answer.Next == "", err
		})
		if err != nil {
			return err
		}
		answer.Events = list(page.Events)
		x.setPosition(s.Position)
		return x.reply(http.StatusOK, answer)
	})
}

// firstKnown returns where the earliest repository began that a name's administrator has, or could undelete.
// Those before it may have been another tenant's.
func firstKnown(s *wal.State) (first wal.Position, isKnown bool) {
	var lineages [][]wal.Ancestor
	if s.Life == wal.Alive {
		lineages = append(lineages, s.Lineage())
	}
	for _, d := range s.Log.Recoverable {
		lineages = append(lineages, d.Fork.Ancestors)
	}
	first = s.Position
	for _, lineage := range lineages {
		for i, a := range lineage {
			if i > 0 && !a.Undeleted {
				break
			} else if a.Repo == s.Repo {
				first = min(first, max(a.Born, 1))
			}
		}
	}
	return first, len(lineages) > 0
}
