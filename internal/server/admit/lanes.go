package admit

import (
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Lanes are a server's lanes.
type Lanes struct {
	// Open is for a whole request, whatever other lane it enters. It bounds what
	// stalled clients hold in no other: a connection and the start of a body.
	Open *Lane
	// Light is for work in proportion to one change: the main job.
	Light *Lane
	// Listing is for long listings. Without a view every fetch begins with one,
	// so they must not wait for clones.
	Listing *Lane
	// Bulk is for clones of large repositories.
	Bulk *Lane
	// Upload is for requests that are too large to be read before they are begun.
	Upload *Lane
	// Long is for requests that name a great many refs or objects, which take heap.
	Long *Lane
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
	bulk := min(16, max(4, runtime.GOMAXPROCS(0)))
	return &Lanes{
		Open:    lane("open", Limits{Running: 3072, Share: 2048}),
		Light:   lane("light", Limits{Running: 1024, Waiting: 1024, Patience: 3 * time.Second, Tenure: time.Second}),
		Listing: lane("listing", Limits{Running: 64, Share: 48, Waiting: 1024, Patience: 10 * time.Second, Tenure: 5 * time.Second}),
		Bulk:    lane("bulk", Limits{Running: bulk, Share: bulk * 3 / 4, Waiting: 512, Patience: time.Minute}),
		Long:    lane("long", Limits{Running: 4, Share: 3, Waiting: 256, Patience: time.Minute}),
		Upload:  lane("upload", Limits{Running: 64, Share: 48, Waiting: 256, Patience: time.Minute}),
	}
}
