package admit

import (
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Lanes are a server's lanes.
type Lanes struct {
	// Light is for work in proportion to one change: the main job.
	Light *Lane
	// Bulk is for answers in proportion to a repository: clones and long listings.
	Bulk *Lane
	// Upload is for requests that are too large to be read before they are begun.
	Upload *Lane
}

// NewLanes returns lanes that suit this machine.
func NewLanes(r prometheus.Registerer) *Lanes {
	lane := func(name string, limits Limits) *Lane {
		l := NewLane(limits)
		gauge := func(state string, value func() int) {
			promauto.With(r).NewGaugeFunc(prometheus.GaugeOpts{
				Name: "kedge_lane_requests", Help: "Requests that are running or waiting, by lane.",
				ConstLabels: prometheus.Labels{"lane": name, "state": state},
			}, func() float64 { return float64(value()) })
		}
		gauge("running", func() int { running, _ := l.Load(); return running })
		gauge("waiting", func() int { _, waiting := l.Load(); return waiting })
		return l
	}
	return &Lanes{
		Light:  lane("light", Limits{Running: 256, Waiting: 1024, Patience: 3 * time.Second, Tenure: time.Second}),
		Bulk:   lane("bulk", Limits{Running: min(16, max(4, runtime.GOMAXPROCS(0))), Waiting: 512, Patience: time.Minute}),
		Upload: lane("upload", Limits{Running: 64, Waiting: 256, Patience: time.Minute}),
	}
}
