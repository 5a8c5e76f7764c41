package client

import (
	"context"
	"iter"
	"net/url"
	"time"
)

// An AuditQuery leaves out the records that do not match. What is zero matches all.
type AuditQuery struct {
	// Ref is a ref's name, or a prefix followed by *.
	Ref, Actor string
	From       time.Time
}

// Values returns the query as the API takes it.
func (q AuditQuery) Values() url.Values {
	query := url.Values{"limit": {"1000"}}
	if q.Ref != "" {
		query.Set("ref", q.Ref)
	}
	if q.Actor != "" {
		query.Set("actor", q.Actor)
	}
	if !q.From.IsZero() {
		query.Set("from", q.From.UTC().Format(time.RFC3339Nano))
	}
	return query
}

// An AuditRecord says who changed which refs. See docs/audit.md.
type AuditRecord struct {
	Position     uint64
	Kind         string
	Time         time.Time
	Actor, Agent string
	Updates      []struct {
		Ref, Old, New string
		Forced        bool
	}
	// Landings names those whose changes a server has landed together. Actor is empty if they differ.
	Landings []struct{ Actor, Agent, Source, New string }
}

// Audit yields a name's audit trail, oldest first. An error ends it.
func (c *Client) Audit(ctx context.Context, repo string, q AuditQuery) iter.Seq2[AuditRecord, error] {
	return pages[AuditRecord](ctx, c.about(repo), "repos/"+repo+"/audit", "events", q.Values())
}
