package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/repo/maintain"
)

// primaryTimeout is how long the primary has to accept a relayed collection.
const primaryTimeout = 3 * time.Second

// Peers is what the API needs of a [cluster.Cluster].
type Peers interface {
	Self() cluster.Member
	Rank(repo string) []cluster.Member
	Forward(cluster.Member) http.RoundTripper
}

type gcOptions struct {
	DryRun bool `json:"dry_run"`
}

// collect takes no lane, since maintenance has its own.
func (x *exchange) collect() error {
	var request gcOptions
	if err := x.decode(&request); err != nil {
		return err
	}
	if err := x.requireLog(); err != nil {
		return err
	}
	options := maintain.Options{DryRun: request.DryRun || x.flag("dry_run")}
	if relayed, err := x.relayToPrimary(fmt.Sprintf("dry_run=%t", options.DryRun)); relayed {
		return err
	}
	runJob(x, func(progress func(string)) (maintain.Report, error) {
		return x.Maintain.GC(x.ctx, x.caller.Repo(), options, progress)
	})
	return nil
}

// requireLog fails if the repository never existed. A deleted one passes.
func (x *exchange) requireLog() error {
	position, err := x.caller.Position(x.ctx)
	if err == nil && position == 0 {
		return maintain.ErrNoRepository
	}
	return err
}

// relayToPrimary has the first-ranked server run a job, where no background
// repack can race with it, and reports whether that server accepted it. A job that
// runs in both places only wastes work.
func (x *exchange) relayToPrimary(query string) (bool, error) {
	if x.Peers == nil || cluster.Relayed(x.r) {
		return false, nil
	}
	primary := x.Peers.Rank(string(x.caller.Repo()))[0]
	if primary == x.Peers.Self() {
		return false, nil
	}
	ctx, cancel := context.WithCancel(x.ctx)
	defer cancel()
	watchdog := time.AfterFunc(primaryTimeout, cancel)
	defer watchdog.Stop()
	request, err := http.NewRequestWithContext(ctx, x.r.Method, primary.URL+x.r.URL.Path+"?"+query, http.NoBody)
	if err != nil {
		return true, err
	}
	request.Header.Set("Authorization", x.r.Header.Get("Authorization"))
	answer, err := x.Peers.Forward(primary).RoundTrip(request)
	if err != nil {
		return false, nil
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return false, nil
	}
	x.w.Stream(jobLinesType)
	lines := bufio.NewScanner(answer.Body)
	for watchdog.Reset(3 * keepAliveGap); lines.Scan(); watchdog.Reset(3 * keepAliveGap) {
		if err := x.w.Send([]byte(lines.Text() + "\n")); err != nil {
			return true, err
		}
	}
	return true, lines.Err()
}

func (x *exchange) verify() error {
	if err := x.requireLog(); err != nil {
		return err
	}
	if err := x.enter(x.Lanes.Bulk); err != nil {
		return err
	}
	runJob(x, func(progress func(string)) (maintain.Verification, error) {
		v, err := x.Maintain.Verify(x.ctx, x.caller.Repo(), progress)
		if errors.Is(err, maintain.ErrDamaged) {
			err = &Error{Status: http.StatusInternalServerError, Code: "damaged", Message: err.Error()}
		}
		return v, err
	})
	return nil
}

func (x *exchange) sweep() error {
	if !x.grant.Allows("*", auth.Admin) {
		return problem(http.StatusForbidden, "a sweep needs admin access to all repositories")
	}
	if err := x.requireAllRefs(); err != nil {
		return err
	}
	rate := maintain.DefaultSweepRate
	if text := x.query.Get("rate"); text != "" {
		rate, _ = strconv.Atoi(text)
		if rate <= 0 {
			return invalid("rate must be a positive number of repositories a second")
		}
	}
	runJob(x, func(progress func(string)) (maintain.SweepReport, error) {
		return x.Maintain.SweepAll(x.ctx, float64(rate), progress)
	})
	return nil
}
