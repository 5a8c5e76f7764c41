package server

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

func (s *server) checkNoneOlder(ctx context.Context) error {
	return cluster.CheckNoneOlder(ctx, s.bucket, s.TLS, s.Dial)
}

// upgrade raises the level of an outdated bucket. It follows the check of the secret, so that a server which cannot start changes nothing.
func (s *server) upgrade(ctx context.Context) error {
	if !s.level.Outdated() {
		return nil
	}
	was := s.level.Stored()
	s.level.CheckNoneOlder = s.checkNoneOlder
	if err := s.level.BeforeWrite(ctx); err != nil {
		return err
	}
	s.Log.Info("raised the bucket's format level", "from", was, "to", s.level.Stored())
	return nil
}

func (s *server) watchLevel(ctx context.Context) {
	promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kedge_format_levels_behind", Help: "How far the bucket's format level is below the newest that this build knows.",
	}, func() float64 { return float64(wal.NewestFormat - s.level.Format()) })
	go s.level.Watch(ctx, s.Log)
}
