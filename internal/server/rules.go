package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
)

// No lifecycle rule acts on anything that is under a day old. So a change that is taken before a server has seen one has that long.
const (
	rulesGap       = 10 * time.Minute
	unsafeRulesGap = 30 * time.Second
)

// watchRules refuses changes for as long as the bucket has a rule with which the server would not start. A read that fails, or that the store denies, changes nothing.
func (s *server) watchRules(ctx context.Context) {
	unsafe := promauto.With(s.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "kedge_unsafe_lifecycle", Help: "1 while this server refuses changes, because a lifecycle rule of the bucket would lose data.",
	})
	for gap := rulesGap; clock.Sleep(ctx, gap); {
		rules, err := bucket.ReadRules(ctx, s.bucket)
		if err != nil || rules.LifecycleHidden != "" {
			continue
		}
		fault := rules.Check()
		s.replicas.SetUnsafe(fault != nil)
		switch wasUnsafe := gap == unsafeRulesGap; {
		case fault != nil && !wasUnsafe:
			s.Log.Error("refusing changes until the bucket's lifecycle rules are put right", "error", fault)
			unsafe.Set(1)
			gap = unsafeRulesGap
		case fault == nil && wasUnsafe:
			s.Log.Info("the bucket's lifecycle rules are safe again; run kedge verify on each repository, in case one has acted")
			unsafe.Set(0)
			gap = rulesGap
		}
	}
}

// reportRules logs the bucket's versioning and lifecycle rules, of which the probe has refused those that lose data.
func (s *server) reportRules(ctx context.Context) error {
	if _, mayHaveRules := bucket.As[bucket.Ruled](s.bucket); !mayHaveRules {
		return nil
	}
	rules, err := bucket.ReadRules(ctx, s.bucket)
	if err != nil {
		return err
	}
	for _, remark := range rules.Remarks() {
		if remark.Warns {
			s.Log.Warn(remark.Text)
		} else {
			s.Log.Info(remark.Text)
		}
	}
	return nil
}
