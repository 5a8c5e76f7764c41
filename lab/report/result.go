// Package report holds what a benchmark measured, and shows it as a table,
// JSON or a plot. The results of load machines that ran together merge into
// what one machine would have recorded.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// A Kind is a class of timed work.
type Kind string

// The kinds of work. lab/benchmark.md says what each sends.
const (
	Loop        Kind = "loop"
	SmallLoop   Kind = "loop-small"  // the loops that are neither large nor late
	LateLoop    Kind = "loop-late"   // the loops of agents whose depth-1 clone is old
	LargeLoop   Kind = "loop-large"  // the loops that carry megabytes
	OthersLoop  Kind = "loop-others" // after a fault: the loops that did not touch its server
	OthersSmall Kind = "loop-others-small"
	Push        Kind = "push"
	OthersPush  Kind = "push-others"
	Fetch       Kind = "fetch"
	FetchByID   Kind = "fetch-by-id"
	OldByID     Kind = "fetch-by-id-2.39" // it lists all refs first
	Behind      Kind = "fetch-behind"
	Deepen      Kind = "fetch-deepen"
	Unshallow   Kind = "fetch-unshallow"
	Blobs       Kind = "fetch-blobs"
	ListGone    Kind = "list-deleted"
	Shallow     Kind = "clone-depth-1"
	Blobless    Kind = "clone-blobless"
	Checkout    Kind = "clone-checkout"   // a blobless clone, and then the fetch of all its files
	Sparse      Kind = "clone-sparse"     // a depth-1 clone of some folders
	AloneClone  Kind = "clone-alone"      // depth-1 clones before the load began
	SlowClone   Kind = "clone-slow"       // the clones that are read slowly, to their first byte
	FirstByte   Kind = "clone-first-byte" // the depth-1 clones, to their first byte
	FullClone   Kind = "clone-full"
	GreedyClone Kind = "clone-greedy" // the clones that fill a link
	GitLoop     Kind = "real-git-loop"
	GitPush     Kind = "real-git-push"
	GitFetch    Kind = "real-git-fetch"
	Create      Kind = "create"
	Fork        Kind = "fork"
	ForkFetch   Kind = "fetch-from-fork"
	ColdClone   Kind = "cold-clone"
	// FullFirstByte is the full clones to their first byte, whether or not they ended.
	FullFirstByte Kind = "clone-full-first-byte"
	// Lag is how long after it was due the generator started a request.
	Lag Kind = "generator-lag"
	// Probe is how long the quickest server took to give its cheapest answer.
	Probe Kind = "generator-probe"
)

var kindOrder = []Kind{
	Loop, SmallLoop, LargeLoop, LateLoop, OthersLoop, OthersSmall, Push, OthersPush, Fetch, FetchByID, OldByID, Behind, Deepen, Unshallow, Blobs,
	ListGone, Shallow, FirstByte, AloneClone, Blobless, Checkout, Sparse, FullClone, FullFirstByte, GreedyClone, SlowClone,
	GitLoop, GitPush, GitFetch, Create, Fork, ForkFetch, ColdClone, Lag, Probe,
}

// A Result is one run against one target.
type Result struct {
	Label    string    `json:"label"`
	Started  time.Time `json:"started"`
	Seconds  float64   `json:"seconds"`
	Servers  int       `json:"servers"`
	Settings any       `json:"settings"`
	// FloorMillis is the least that the loop's p99 could be, and MedianFloorMillis its p50. They are zero if not known.
	FloorMillis       float64 `json:"floor_ms"`
	MedianFloorMillis float64 `json:"median_floor_ms"`
	// Redirected says that pushes were, as they are without --own-connections.
	Redirected bool `json:"redirected"`
	// OfferedPushes is the mean rate at which pushes fell due.
	OfferedPushes float64 `json:"offered_pushes_per_second"`

	// Latency has the work that fell due during the run, whenever it ended.
	Latency      Histograms[Kind] `json:"latency"`
	PushByServer Histograms[int]  `json:"push_by_server"`
	// Finished counts the work that succeeded during the run, whenever it fell
	// due. Past saturation, that is less.
	Finished map[Kind]int64 `json:"finished"`
	// Failures, by cause, include those while warming up and checking at the end.
	Failures map[string]Failure `json:"failures"`
	Notes    []string           `json:"notes,omitempty"`

	Usage Usage `json:"usage"`
	// CoresByServer is each server's mean use of the processor. The last
	// Followers of them were sent no requests.
	CoresByServer []float64 `json:"cores_by_server"`
	Followers     int       `json:"followers"`
	// PushedBytes is the size of the packs that were acknowledged.
	PushedBytes int64 `json:"pushed_bytes"`
	// LateUploads has the size of the pack of each push in a LateLoop.
	LateUploads []int64 `json:"late_upload_bytes,omitempty"`
	// SlowDowns counts the storage requests that were over a prefix's limit.
	SlowDowns   int64        `json:"slow_downs"`
	StoreWrites []StoreWrite `json:"store_writes,omitempty"`
	Event       *Event       `json:"event,omitempty"`

	Generators      []Generator `json:"generators"`
	GeneratorCores  float64     `json:"generator_cores"`
	IntervalSeconds float64     `json:"interval_seconds"`
	Timeline        []Interval  `json:"timeline"`
}

// WrongAnswer is the cause of a failure in which a server said what is not so.
const WrongAnswer = "wrong answer"

// ThroughVictim is the cause of any other failure of a request to a server that a fault has struck.
const ThroughVictim = "through a victim"

// A Failure counts the failures with one cause.
type Failure struct {
	Count int64  `json:"count"`
	First string `json:"first"`
}

// An Interval is one step of a run.
type Interval struct {
	Latency Histograms[Kind] `json:"latency"`
	Usage   Usage            `json:"usage"`
	Stored  *Stored          `json:"stored,omitempty"`
	// Loops counts those that succeeded in it, whenever they fell due.
	Loops int64 `json:"loops_finished"`
	// AnonBytes is each server's real memory without mapped files, if they are on this machine.
	AnonBytes []int64 `json:"rss_anon_bytes,omitempty"`
}

func (i *Interval) merge(other Interval) {
	i.Latency.merge(other.Latency)
	i.Usage.Add(other.Usage)
	i.Loops += other.Loops
	for server, bytes := range other.AnonBytes {
		if server == len(i.AnonBytes) {
			i.AnonBytes = append(i.AnonBytes, 0)
		}
		i.AnonBytes[server] = max(i.AnonBytes[server], bytes)
	}
	if other.Stored != nil {
		i.Stored = other.Stored
	}
}

// Stored is what the bucket holds.
type Stored struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

// Usage is what the servers used over some time.
type Usage struct {
	// These are sums over the servers.
	CPUSeconds      float64 `json:"cpu_seconds"`
	Swaps           float64 `json:"swaps"`
	FoldedBytes     float64 `json:"folded_bytes"`
	StorageRequests float64 `json:"storage_requests"`
	StorageBytes    float64 `json:"storage_bytes"`
	WrittenBytes    float64 `json:"storage_bytes_written"`
	StorageDollars  float64 `json:"storage_dollars"`

	// These are the highest seen on any server.
	HeapBytes  float64 `json:"peak_heap_bytes"`
	Goroutines float64 `json:"peak_goroutines"`
	IndexBytes float64 `json:"peak_index_bytes"`
	Packs      float64 `json:"peak_packs"`
}

// Add includes the usage of other servers, or of another time.
func (u *Usage) Add(v Usage) {
	u.CPUSeconds += v.CPUSeconds
	u.Swaps += v.Swaps
	u.FoldedBytes += v.FoldedBytes
	u.StorageRequests += v.StorageRequests
	u.StorageBytes += v.StorageBytes
	u.WrittenBytes += v.WrittenBytes
	u.StorageDollars += v.StorageDollars
	u.HeapBytes, u.Goroutines = max(u.HeapBytes, v.HeapBytes), max(u.Goroutines, v.Goroutines)
	u.IndexBytes, u.Packs = max(u.IndexBytes, v.IndexBytes), max(u.Packs, v.Packs)
}

// AddFailure counts failures of a cause, and keeps the first example.
func (r *Result) AddFailure(cause string, f Failure) {
	if r.Failures == nil {
		r.Failures = map[string]Failure{}
	}
	if earlier, ok := r.Failures[cause]; ok {
		f = Failure{earlier.Count + f.Count, earlier.First}
	}
	r.Failures[cause] = f
}

// AddFinished counts work that succeeded during the run.
func (r *Result) AddFinished(kind Kind, count int64) {
	if r.Finished == nil {
		r.Finished = map[Kind]int64{}
	}
	r.Finished[kind] += count
}

// Err returns an error if any answer was wrong. Other failures are results.
func (r *Result) Err() error {
	if wrong, ok := r.Failures[WrongAnswer]; ok {
		return fmt.Errorf("%s gave %d wrong answers; the first: %s", r.Label, wrong.Count, wrong.First)
	}
	return nil
}

// Merge adds another shard of the same run. Only one shard meters the servers.
func (r *Result) Merge(shard *Result) error {
	if len(shard.Timeline) != len(r.Timeline) || shard.IntervalSeconds != r.IntervalSeconds {
		return errors.New("the results are not shards of one run")
	}
	r.OfferedPushes += shard.OfferedPushes
	r.GeneratorCores += shard.GeneratorCores
	r.PushedBytes += shard.PushedBytes
	r.SlowDowns += shard.SlowDowns
	r.Generators = append(r.Generators, shard.Generators...)
	r.LateUploads = append(r.LateUploads, shard.LateUploads...)
	r.StoreWrites = append(r.StoreWrites, shard.StoreWrites...)
	r.Event = r.Event.merged(shard.Event)
	if shard.CoresByServer != nil {
		r.CoresByServer = shard.CoresByServer
	}
	r.Notes = append(r.Notes, shard.Notes...)
	r.Usage.Add(shard.Usage)
	r.Latency.merge(shard.Latency)
	r.PushByServer.merge(shard.PushByServer)
	for kind, count := range shard.Finished {
		r.AddFinished(kind, count)
	}
	for cause, f := range shard.Failures {
		r.AddFailure(cause, f)
	}
	for i, interval := range shard.Timeline {
		r.Timeline[i].merge(interval)
	}
	return nil
}

// WriteFile writes results as JSON, one a line.
func WriteFile[T any](name string, results []T) error {
	var data []byte
	for _, r := range results {
		line, err := json.Marshal(r)
		if err != nil {
			return err
		}
		data = append(append(data, line...), '\n')
	}
	return os.WriteFile(name, data, 0o644)
}

// ReadFiles reads what WriteFile wrote.
func ReadFiles(names []string) ([]*Result, error) {
	var results []*Result
	for _, name := range names {
		more, err := readFile(name)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
		results = append(results, more...)
	}
	return results, nil
}

func readFile(name string) (results []*Result, err error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		r := new(Result)
		if err := decoder.Decode(r); errors.Is(err, io.EOF) && len(results) > 0 {
			return results, nil
		} else if err != nil {
			return nil, err
		}
		results = append(results, r)
	}
}
