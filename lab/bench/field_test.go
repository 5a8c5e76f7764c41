package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/target"
)

// fieldLoad has so much of each rare kind that a second brings them all.
func fieldLoad() Load {
	load := testLoad
	load.Pushes, load.Reads, load.Branches = 30, 120, 300
	load.Field = Field{
		Network: client.Network{ReadRate: 35e6}, Probe: true, Fan: 6, UnshallowEvery: time.Minute,
		BehindShare: 0.2, DeepenShare: 0.2, BlobsShare: 0.08, LateShare: 0.4, LateMoves: 20,
		OldGitShare: 0.5, CheckoutShare: 0.5,
	}
	return load
}

// jobsAtOnce keeps requests overlapping, and is too few for a server to turn any away.
const jobsAtOnce = 8

func startField(t *testing.T) Subject {
	program := testcluster.Program(t)
	cluster, stop, err := target.Field{Binary: program, StoreBinary: program, Dir: t.TempDir(), Servers: 2, Cores: 2}.Start(t.Context())
	must(t, err)
	t.Cleanup(stop)
	must(t, cluster.SetS3Limits(t.Context()))
	model, err := gen.Open(t.Context(), gen.Spec{Seed: 3, Shape: gen.Real, Files: 50, Commits: 200, Refs: 40}, t.TempDir())
	must(t, err)
	s := Subject{
		Label: "kedge", Cluster: cluster, Repository: "a/b", Dir: t.TempDir(), Progress: func(string) {},
		Model: model,
	}
	must(t, s.Model.Load(t.Context(), cluster.Remote(0, s.Repository), s.Progress))
	return s
}

func printed(result *report.Result) string {
	var out strings.Builder
	result.Print(&out)
	return out.String()
}

func TestFieldRunGetsRightAnswers(t *testing.T) {
	long.Test(t)
	subject := startField(t)
	for name, realGit := range map[string]bool{"generator": false, "git": true} {
		t.Run(name, func(t *testing.T) {
			load := fieldLoad()
			load.Field.RealGit, load.Plain, load.atOnce = realGit, !realGit, jobsAtOnce
			// Arrivals are random. The rarest kind is due 14 times, and so is missed in about one run of a million.
			load.Duration, load.Sparse, load.SparseShare = 12*time.Second, 2, 0.1
			result, err := Run(t.Context(), subject, load)
			must(t, err)
			missing := slices.DeleteFunc([]report.Kind{
				report.SmallLoop, report.LargeLoop, report.LateLoop, report.ListGone, report.FetchByID,
				report.Behind, report.Deepen, report.Unshallow, report.Blobs,
				report.Shallow, report.Blobless, report.FullClone, report.OldByID, report.Checkout, report.Sparse,
			}, func(kind report.Kind) bool { return result.Latency[kind] != nil })
			if len(result.Failures) > 0 || len(missing) > 0 {
				t.Fatalf("never sent: %v\n%s", missing, printed(result))
			}
			if late := result.Latency[report.LateLoop]; int(late.Count()) != len(result.LateUploads) {
				t.Errorf("%d late loops, but these uploads: %v", late.Count(), result.LateUploads)
			}
		})
	}
}

// Requests may fail during an event, but no answer may be wrong.
func TestEventsHappen(t *testing.T) {
	long.Test(t)
	for _, kind := range []EventKind{Restart, Wipe, Repack, FullLink} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			subject, load := startField(t), fieldLoad()
			load.WarmUp, load.Reads, load.Pushes = 3*time.Second, 0, 20
			load.Duration, load.Event, load.Field.LateShare = 4*time.Second, Event{Kind: kind, For: time.Second}, 0
			before, err := subject.Cluster.StartTime(t.Context(), 1)
			must(t, err)
			result, err := Run(t.Context(), subject, load)
			must(t, err)
			must(t, result.Err())
			after, err := subject.Cluster.StartTime(t.Context(), 1)
			must(t, err)
			restarts, clones := kind == Restart || kind == Wipe, result.Latency[report.GreedyClone] != nil
			if result.Event.Outcome == "" || (after != before) != restarts || clones != (kind == FullLink) {
				t.Errorf("the server started at %v, then at %v\n%s", before, after, printed(result))
			}
		})
	}
}

func TestSlowClonesAreHeldAndMetered(t *testing.T) {
	long.Test(t)
	subject, load := startField(t), testLoad
	// A tree that outlasts what a slow client may read at once.
	model := gen.New(gen.Spec{Seed: 3, Files: 2000, Commits: 5})
	subject.Model, subject.Repository = model, "a/wide"
	must(t, model.Load(t.Context(), subject.Cluster.Remote(0, subject.Repository), subject.Progress))
	load.WarmUp, load.Duration, load.Reads = 2*time.Second, 6*time.Second, 0
	load.Event = Event{Kind: SlowClones, For: 2 * time.Second, Clones: 3, ReadRate: 1000}
	load.atOnce = jobsAtOnce
	result, err := Run(t.Context(), subject, load)
	must(t, err)
	if result.Failed() > 0 || result.Latency[report.SlowClone].Count() != 6 || !strings.HasPrefix(result.Event.Outcome, "6 of 6") {
		t.Errorf("want six clones that were read to the end of the event:\n%s", printed(result))
	}
	if runtime.GOOS == "linux" && !strings.Contains(printed(result), "for each of its 3 slow clones") {
		t.Errorf("want the servers' memory:\n%s", printed(result))
	}
}

func TestOverloadMultipliesTheLoad(t *testing.T) {
	long.Test(t)
	load := testLoad
	load.WarmUp, load.Duration, load.Steady, load.Pushes, load.Reads = 4*time.Second, 2*time.Second, true, 0, 5
	load.Event = Event{Kind: Overload, For: time.Second, Times: []float64{40}}
	result, err := Run(t.Context(), serve(t, nil), load)
	must(t, err)
	if during, after := result.Timeline[0].Latency.Of(report.Lag).Count(), result.Timeline[1].Latency.Of(report.Lag).Count(); during < 120 || after > 30 {
		t.Errorf("%d requests fell due in the overload and %d after it, want about 200 and 5", during, after)
	}
}

func TestASlowStoreIsBlamed(t *testing.T) {
	subject := startField(t)
	subject.Beside = func(time.Time) {
		slow := control.Fault{Kind: control.Slow, Ops: []control.Op{control.Swap}, Key: "index/", Count: 1, Delay: control.Duration(2 * time.Second)}
		if _, err := control.New(subject.Cluster.Store.URL).AddFault(t.Context(), slow); err != nil {
			t.Error(err)
		}
	}
	load := testLoad
	load.Duration = 3 * time.Second
	result, err := Run(t.Context(), subject, load)
	must(t, err)
	if !regexp.MustCompile(`\d{4} ms at [\d.]+ s, \d+ ms of it the disk's: swap`).MatchString(printed(result)) {
		t.Errorf("want the slow swap:\n%s", printed(result))
	}
}

func TestRealGitClonesAloneAndBesideTheGenerator(t *testing.T) {
	long.Test(t)
	load := testLoad
	load.Pushes, load.Reads, load.Branches = 0, 600, 1000
	load.Field.GitClones = true
	result, err := Run(t.Context(), serve(t, nil), load)
	must(t, err)
	// Only the generator sees a pack's first byte.
	if result.Failed() > 0 || result.Latency[report.Shallow] == nil || result.Latency[report.FirstByte] != nil || result.Latency[report.AloneClone].Count() != aloneClones {
		t.Error(printed(result))
	}
}

// Each lie spoils only one of the field's kinds of fetch.
func TestFieldClientsCatchWrongAnswers(t *testing.T) {
	for name, tell := range map[string]lie{
		"deepened too little": func(request string, honest func(string) string) string {
			return honest(strings.Replace(request, "deepen 50", "deepen 01", 1))
		},
		"unshallowed without files": func(request string, honest func(string) string) string {
			if strings.Contains(request, "deepen 2147483647") {
				request = withArgument(request, "filter blob:none")
			}
			return honest(request)
		},
	} {
		for clients, realGit := range map[string]bool{"generator": false, "git": true} {
			t.Run(name+"/"+clients, func(t *testing.T) {
				load := fieldLoad()
				load.Pushes, load.Reads = 0, 40
				load.Field = Field{RealGit: realGit, DeepenShare: 0.8, UnshallowEvery: time.Minute}
				result, err := Run(t.Context(), serve(t, tell), load)
				must(t, err)
				if result.Err() == nil {
					t.Error(printed(result))
				}
			})
		}
	}
}

// Stock Git's view lists only where the default branch is now.
func TestLateAgentsUploadTheirTreeUnlessTheirBaseIsListed(t *testing.T) {
	subject, load := serve(t, nil), testLoad
	uploaded := func(moves int) int64 {
		load.Field = Field{LateShare: 1, LateMoves: moves}
		w, err := setUp(t.Context(), subject, load)
		must(t, err)
		b := &branch{view: w.late.view, ref: "refs/heads/" + w.late.view + "/task"}
		o, bytes := w.late.push(t.Context(), w.remote(0, b.view), b, w.Model.Edit(rand.New(rand.NewPCG(1, 1)), w.late.base, 0))
		must(t, o.err)
		return bytes
	}
	if fresh, late := uploaded(0), uploaded(5); fresh == 0 || late < 5*fresh {
		t.Errorf("a fresh clone uploaded %d bytes, and an old one %d", fresh, late)
	}
}

func TestShardsMeetOnce(t *testing.T) {
	subject, load := serve(t, nil), testLoad
	load.Shards, load.Meet = 2, "first"
	meet := func(shard int) (time.Time, error) {
		w := &workspace{Subject: subject, load: load}
		w.load.Shard = shard
		return w.meet(t.Context())
	}
	other := make(chan time.Time)
	go func() {
		begin, _ := meet(1)
		other <- begin
	}()
	begin, err := meet(0)
	must(t, err)
	if theirs := <-other; !theirs.Equal(begin) {
		t.Errorf("the shards begin at %v and %v", begin, theirs)
	}
	if _, err := meet(0); err == nil {
		t.Error("a second run met under the same name")
	}
}

func TestFansKeepTheTotals(t *testing.T) {
	for _, pushes := range []float64{250, 3} {
		load := Load{Pushes: pushes, Reads: 333, Field: Field{Fan: 20, BehindShare: 0.003, DeepenShare: 0.003, BlobsShare: 0.01, LateShare: 0.001}}
		const draws = 200_000
		random, jobs, largest := rand.New(rand.NewPCG(1, 1)), 0.0, 0
		for range draws {
			fan := load.drawFan(random)
			jobs, largest = jobs+float64(len(fan)), max(largest, 1+len(fan))
		}
		commits := (load.branchPushes() - load.latePushes()) * (1 - createOrDeleteShare/2)
		_, others := load.readRates()
		_, inFans := load.fans()
		loops := commits + load.latePushes() + 1
		if total := loops + commits*jobs/draws + others*(1-inFans); math.Abs(total-load.Reads) > 3 || largest != load.Field.Fan {
			t.Errorf("at %v pushes there are %.1f reads a second, in fans of up to %d", pushes, total, largest)
		}
	}
}

func TestShardsShareTheLoadAndAnEventsClients(t *testing.T) {
	for eventShards, want := range map[int]string{
		0: "0.25 1 [3], 0.25 1 [2], 0.25 1 [1 5], 0.25 1 [0 4]",
		2: "0.5 2 [], 0.5 2 [], 0 0 [1 3 5], 0 0 [0 2 4]",
	} {
		var got []string
		for shard := range 4 {
			load := Load{Shard: shard, Shards: 4, EventShards: eventShards, GitLoops: 4}
			got = append(got, fmt.Sprint(load.part(), load.gitLoops(), load.eventClients(6)))
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("with %d event shards, the parts are %q, want %q", eventShards, got, want)
		}
	}
}
