package admit

import (
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// LoadHelp describes the metric kedge_lane_requests.
const LoadHelp = "Requests that are running or waiting, by lane."

// Lanes are a server's lanes.
type Lanes struct {
	// Light is for work in proportion to one change: small pushes and fetches.
	Light *Lane
	// Listing is for long listings. Without a view every fetch begins with one,
	// so they must not wait for clones.
	Listing *Lane
	// Bulk is for clones of large repositories, and for light work that proves costly.
	Bulk *Lane
	// Upload is for requests that are too large to be read before they are begun.
	Upload *Lane
	// Lookup is for requests that each make many of the bucket. Unbounded, they would
	// delay the log's own, and pass for an outage.
	Lookup *Lane
}

// NewLanes returns lanes that suit this machine.
func NewLanes(r prometheus.Registerer) *Lanes {
	lane := func(name string, limits Limits) *Lane {
		limits.Yield = true
		l := NewLane(limits)
		gauge := func(state string, value func() int) {
			promauto.With(r).NewGaugeFunc(prometheus.GaugeOpts{
				Name: "kedge_lane_requests", Help: LoadHelp,
				ConstLabels: prometheus.Labels{"lane": name, "state": state},
			}, func() float64 { return float64(value()) })
		}
		gauge("running", func() int { running, _ := l.Load(); return running })
		gauge("waiting", func() int { _, waiting := l.Load(); return waiting })
		return l
	}
	cores := min(16, max(4, runtime.GOMAXPROCS(0)))
	bulk := lane("bulk", Limits{Running: cores, Share: cores * 3 / 4, Waiting: 512, MaxWait: time.Minute, Bytes: 1 << 20})
	return &Lanes{
		Light:   lane("light", Limits{Running: 1024, Waiting: 1024, MaxWait: 3 * time.Second, ReleaseAfter: time.Second, Heavy: bulk}),
		Listing: lane("listing", Limits{Running: 64, Share: 48, Waiting: 1024, MaxWait: 10 * time.Second, ReleaseAfter: 5 * time.Second, Bytes: 512 << 10}),
		Bulk:    bulk,
		Upload:  lane("upload", Limits{Running: 64, Share: 48, Waiting: 256, MaxWait: time.Minute, Bytes: 1 << 20}),
		Lookup:  lane("lookup", Limits{Running: 32, Share: 24, Waiting: 1024, MaxWait: 20 * time.Second}),
	}
}
