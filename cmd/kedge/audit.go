package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/repo/trail"
	"kedge.dev/kedge/internal/server/api"
)

type auditCommand struct {
	Repo  repoName  `arg:"" help:"OWNER/NAME."`
	Ref   string    `help:"Only this branch, this full ref name, or this prefix followed by a star."`
	Actor string    `placeholder:"SUBJECT" help:"Only what this subject did."`
	From  dayOrTime `env:"-" placeholder:"TIME" help:"Only from this day on, in UTC, or from a time such as 2027-01-31T12:00:00Z."`
	remoteFlags
}

type dayOrTime time.Time

func (d *dayOrTime) UnmarshalText(text []byte) error {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if t, err := time.Parse(layout, string(text)); err == nil {
			*d = dayOrTime(t)
			return nil
		}
	}
	return fmt.Errorf("%q is not like 2027-01-31 or 2027-01-31T12:00:00Z", text)
}

func (*auditCommand) Help() string {
	return `It shows the changes as kedge log does, oldest first, but for as long as kedge bucket audit says. It needs admin access. Example:

    kedge audit acme/web --ref main --from 2027-01-01`
}

func (c *auditCommand) Run(ctx context.Context) error {
	c.onlyReads = true
	query := client.AuditQuery{Ref: c.Ref, Actor: c.Actor, From: time.Time(c.From)}.Values()
	return c.with(ctx, func(r *admin.Remote) error {
		shown := 0
		for more := true; more; {
			page, err := client.Call[api.Audit](ctx, (*client.Client)(&r.Client), http.MethodGet, "repos/"+string(c.Repo)+"/audit", query, nil)
			for i := 0; i < len(page.Events) && err == nil; i++ {
				err = c.print(page.Events[i], "%s", describeEvent(page.Events[i]))
			}
			if err != nil {
				return err
			}
			query.Set("after", page.Next)
			more, shown = page.Next != "", shown+len(page.Events)
		}
		if shown == 0 {
			return explainNoEvents(ctx, r, c.Repo, c.Ref)
		}
		return nil
	})
}

type bucketAuditCommand struct {
	URL  string   `arg:"" help:"The bucket, as the servers are given it."`
	Days *float64 `arg:"" optional:"" help:"Keep it for so many days from now on. The next sweep deletes what is older, for good."`
}

func (*bucketAuditCommand) Help() string {
	return `The default is 90 days. They count from when the log gives a change up, so each is kept a little longer. Example:

    kedge bucket audit s3://acme-git 400`
}

func (c *bucketAuditCommand) Run(ctx context.Context) error {
	const day, maxDays = 24 * time.Hour, 36_500
	store, err := openUsedBucket(ctx, c.URL, false)
	if err != nil {
		return err
	}
	defer store.Close()
	if c.Days != nil {
		if isInRange := *c.Days > 0 && *c.Days <= maxDays; !isInRange {
			return errors.New("give a number of days above 0, and up to 36500")
		}
		if isCopy, err := bucketcopy.IsUnused(ctx, store); err != nil {
			return err
		} else if isCopy {
			return fmt.Errorf("%w; set it in its source", bucketcopy.ErrUnusedCopy)
		}
		if err := trail.SetPeriod(ctx, store, time.Duration(*c.Days*float64(day))); err != nil {
			return err
		}
	}
	period, err := trail.ReadPeriod(ctx, store)
	if err == nil {
		fmt.Printf("The audit trail is kept for %g days.\n", float64(period)/float64(day))
	}
	return err
}
