package survey

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// fakePeers are "s0", which is this server, and others that say their statuses.
// Those that have none hang.
type fakePeers struct {
	size        int
	statuses    map[string]replica.Status
	calls, open atomic.Int64
	tooMany     atomic.Bool
}

func (p *fakePeers) Self() cluster.Member { return p.Members()[0] }

func (p *fakePeers) Members() (all []cluster.Member) {
	for i := range p.size {
		all = append(all, cluster.Member{Name: fmt.Sprint("s", i)})
	}
	return all
}

func (*fakePeers) Absent() []cluster.Absence { return nil }

func (*fakePeers) Handle(string, func(context.Context, cluster.Member, []byte) ([]byte, error)) {}

func (p *fakePeers) Call(ctx context.Context, to cluster.Member, _ string, _ []byte) ([]byte, error) {
	p.calls.Add(1)
	if p.open.Add(1) > maxCalls {
		p.tooMany.Store(true)
	}
	defer p.open.Add(-1)
	if status, ok := p.statuses[to.Name]; ok {
		return json.Marshal(answer{Statuses: []replica.Status{status}})
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func newSurveyor(peers *fakePeers, metrics *prometheus.Registry) *Surveyor {
	return New(Config{
		Peers: peers, Metrics: metrics, Statuses: func(int) []replica.Status { return nil },
		Unready: func(context.Context) string { return "" },
	})
}

func TestLagIsBehindTheFurthestKnownPosition(t *testing.T) {
	report := newSurveyor(&fakePeers{size: 4, statuses: map[string]replica.Status{
		"s1": {Repo: "a/b", Role: replica.Primary, Position: 9, Known: 10},
		"s2": {Repo: "a/b", Role: replica.Follower, Position: 7, Known: 7, Parent: "s1"},
		"s3": {Repo: "a/b", Role: replica.Resting, Position: 1, Known: 1},
	}}, prometheus.NewRegistry()).Report()
	want := []Replica{{"s1", replica.Primary, "", 1}, {"s2", replica.Follower, "s1", 3}, {"s3", replica.Resting, "", 0}}
	if got := report.Repos[0]; got.Position != 10 || !reflect.DeepEqual(got.Replicas, want) || report.Servers[2].Lag != 3 {
		t.Errorf("%+v\n%+v", got, report.Servers)
	}
}

func TestSurveysAreBoundedAndShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := &fakePeers{size: 400}
		s, begun := newSurveyor(peers, prometheus.NewRegistry()), time.Now()
		report := s.Report()
		if took := time.Since(begun); took > surveyTimeout || peers.tooMany.Load() {
			t.Errorf("took %v, too many calls at once: %v", took, peers.tooMany.Load())
		}
		if len(report.Servers) != 400 || report.Servers[0].Vitals == nil || report.Servers[1].Vitals != nil {
			t.Errorf("%+v", report.Servers[:2])
		}
		shared := s.Report() == report
		time.Sleep(time.Hour)
		if calls := peers.calls.Load(); !shared || calls != 399 || s.Report() == report {
			t.Errorf("shared: %v, after %d calls", shared, calls)
		}
	})
}

func TestSeriesAreAddedUp(t *testing.T) {
	metrics := prometheus.NewRegistry()
	seconds := promauto.With(metrics).NewHistogramVec(
		prometheus.HistogramOpts{Name: "kedge_request_seconds", Buckets: []float64{1, 2}}, []string{"kind"})
	for kind, took := range map[string]float64{"api": 0.5, "lfs": 1.5, "push-listing": 9, "push": 1, "console": 1} {
		seconds.WithLabelValues(kind).Observe(took)
	}
	v := newSurveyor(&fakePeers{size: 1}, metrics).Report().Servers[0].Vitals
	if !reflect.DeepEqual(v.Values, map[string]float64{"push": 1, "other": 3}) || !reflect.DeepEqual(v.Histograms["other"], []Bucket{{1, 1}, {2, 2}}) {
		t.Errorf("%+v", v)
	}
}

func TestWhatAnyServerMissesIsReported(t *testing.T) {
	members := (&fakePeers{size: 4}).Members()
	gone := cluster.Absence{Member: members[0], Since: time.Now().Add(-time.Minute), Stopped: true}
	var statuses []replica.Status
	for i := range maxRepos + 3 {
		statuses = append(statuses, replica.Status{Repo: wal.Repo(fmt.Sprint("a/", i))})
	}
	report := compile(members[1:], []*answer{
		{Statuses: statuses}, {Absent: []cluster.Absence{gone}}, {Absent: []cluster.Absence{{Member: members[2]}, gone}},
	})
	s := report.Servers
	if len(s) != 3 || len(report.Stopped) != 1 || report.Stopped[0].AbsentSeconds < 60 || s[1].Unreached != 0 || s[2].Unreached != 1 || report.MoreRepos != 3 {
		t.Errorf("want s0 stopped, s3 missing one server, and 3 more repositories: %+v", report)
	}
}
