package torture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/check"
	"kedge.dev/kedge/lab/torture/record"
	"kedge.dev/kedge/lab/torture/rig"
)

// script is a drill's own clients. They start nothing new once the duration is over.
type script func(*record.Recorder, context.Context, record.Cluster, time.Duration) error

// A drill stages what random faults would hardly ever bring about, beside the mixed load.
type drill struct {
	name   string
	script script
	// alone leaves out the mixed load.
	alone bool
	// gateway puts a proxy before the store.
	gateway bool
	// retain is the shortest retention window that it can work with.
	retain time.Duration
	// segmentBytes, unless zero, gives the repositories segments of that size.
	segmentBytes int
	// faults are dealt at random meanwhile, if there are any.
	faults *rig.Schedule
	// needs are requests that must have succeeded and faults that must have
	// struck. Without them the drill would prove nothing.
	needs []string
}

var drills = []drill{
	{name: "late-entries", script: (*record.Recorder).LateEntries, needs: []string{"land-late", "delete-repository", "unmarked"}},
	{name: "restored-index", script: (*record.Recorder).RestoreIndexes, needs: []string{"restore-index", "revive-abandoned"}},
	{name: "restored-bucket", script: (*record.Recorder).RestoreBucket, alone: true, needs: []string{"restore-bucket", "revive-abandoned"}},
	{name: "restored-in-mid-push", script: (*record.Recorder).RestoreInMidPush, alone: true, needs: []string{"restore-bucket"}},
	{name: "restored-parent", script: (*record.Recorder).RestoreParents, needs: []string{"restore-index", "fork"}},
	{name: "skewed-clocks", script: (*record.Recorder).SkewedClocks, needs: []string{"expired", "use-revoked"}},
	{
		name: "damaged-spools", script: (*record.Recorder).TransfersAndRepairs,
		needs:  []string{"damage-scratch", "damage-lfs", "lfs-download", "lfs-repaired", "large", "list-long"},
		faults: &rig.Schedule{Gap: 400 * time.Millisecond, Pause: 10 * time.Second, Only: []string{"damage-scratch"}},
	},
	{name: "brief-outages", script: outages(4700 * time.Millisecond), needs: []string{"lfs-download", "large-and-cold"}},
	{name: "long-outages", script: outages(18 * time.Second), needs: []string{"lfs-download", "large-and-cold"}},
	{
		name: "answers", script: (*record.Recorder).Answers, faults: &rig.Schedule{Gap: 2 * time.Second, Pause: 10 * time.Second},
		needs: []string{"read-edit", "unknown-query", "default-branch", "keyed-refusal-again", "deepen", "later-lfs", "ask-for-garbage", "revoke-own"},
	},
	{name: "floods", script: (*record.Recorder).Floods, needs: []string{"key-after-flood", "revoke-own"}},
	{
		name: "derived-files", script: (*record.Recorder).DerivedFiles, faults: &rig.Schedule{Gap: 2 * time.Second, Pause: 10 * time.Second},
		needs: append(record.DerivedReads(), "damage-derived"),
	},
	{
		name: "segments", script: (*record.Recorder).DerivedFiles, faults: &rig.Schedule{Gap: 2 * time.Second, Pause: 10 * time.Second},
		needs: record.DerivedReads(), segmentBytes: 128 << 10,
	},
	{
		name: "swept-blocks", script: (*record.Recorder).SweptBlocks,
		needs: []string{
			"swept-full", "swept-depth-1", "swept-far-fetch", "swept-deepen", "swept-from-detour",
			"outlasted-sweep", "slow-blocks", "wrong-blocks", "cut-blocks",
		},
	},
	{
		name: "landings", script: (*record.Recorder).Landings, alone: true, faults: &rig.Schedule{Gap: time.Second, Pause: 10 * time.Second},
		needs: []string{
			"land-by-merge", "land-by-rebase", "land-by-squash", "land-by-keyed-rebase", "land-by-commit", "land-by-keyed-commit", "judge-landings",
		},
	},
	{
		name: "gates", script: (*record.Recorder).Gates, alone: true, faults: &rig.Schedule{Gap: time.Second, Pause: 10 * time.Second},
		needs: []string{"judge-gate-passes", "judge-gate-rewritten", "judge-gate-fails"},
	},
	{
		name: "other-buckets", script: (*record.Recorder).OtherBuckets, gateway: true,
		needs: []string{"commit-in-copy", "delete-in-copy", "namesake", "misdirected-call"},
	},
	{
		name: "false-answers", script: (*record.Recorder).FalseAnswers, gateway: true,
		needs: []string{"false-write", "false-swap", "false-completion", "false-listing", "push-in-parts", "list-repositories", "download-afterwards"},
	},
	{name: "given-up", script: (*record.Recorder).GivenUp, needs: record.GivenUpKinds()},
	{
		name: "ways-back", script: (*record.Recorder).WaysBack, gateway: true, retain: time.Hour,
		needs: []string{
			"undelete", "wrong-date", "shorter-retain", "collect-in-bucket", "forced-away", "ignored-condition",
			"export-busy", "compare-busy", "compare-import", "compare-export",
		},
	},
	{
		name: "odd-requests", script: (*record.Recorder).OddRequests,
		needs: []string{"odd-pack", "check-out", "after-matching", "after-prune", "after-mirror", "deepen-many-v0", "deepen-many-v2", "after-sweeps"},
	},
}

// Drills returns the names that Trial.Drill takes.
func Drills() (names []string) {
	for _, d := range drills {
		names = append(names, d.name)
	}
	return names
}

// Drill runs one drill. It goes on starting rounds for the duration, and finishes the last.
func (t Trial) Drill(ctx context.Context, name string, duration time.Duration) error {
	i := slices.IndexFunc(drills, func(d drill) bool { return d.name == name })
	if i < 0 {
		return fmt.Errorf("drill %q is not one of %v", name, Drills())
	}
	d := drills[i]
	t.Check.Needs, t.Cluster.Gateway, t.Cluster.Retain = d.needs, d.gateway, max(t.Cluster.Retain, d.retain)
	t.Cluster.SegmentBytes = d.segmentBytes
	return t.run(ctx, func(cluster *rig.Rig, recorder *record.Recorder) error {
		meanwhile, stop := context.WithCancel(ctx)
		var background sync.WaitGroup
		var faultsErr, sealsErr error
		if d.segmentBytes > 0 {
			background.Go(func() { sealsErr = cluster.WatchSeals(meanwhile) })
		}
		if !d.alone {
			background.Go(func() { recorder.Run(meanwhile) })
			background.Go(func() { cluster.KeepCollecting(meanwhile, t.Load.Repos) })
		}
		if d.faults != nil {
			schedule := *d.faults
			schedule.Seed = t.Load.Seed
			background.Go(func() { faultsErr = cluster.Deal(meanwhile, schedule) })
		}
		// A script that is refused for ever gives up, and the history says why.
		bounded, cancel := context.WithTimeout(ctx, duration+overtime)
		defer cancel()
		err := d.script(recorder, bounded, cluster, duration)
		err = errors.Join(err, bounded.Err())
		stop()
		background.Wait()
		return errors.Join(err, faultsErr, sealsErr)
	})
}

// overtime is how long a drill's last round may take.
const overtime = 4 * time.Minute

var outageKinds = []string{"hang-in-mid-request", "freeze-store", "hold-all", "reset-all"}

// outages cuts all servers off in each way once, among transfers. Each begins when the last excuses nothing.
func outages(length time.Duration) script {
	return func(recorder *record.Recorder, ctx context.Context, cluster record.Cluster, _ time.Duration) (err error) {
		gap := check.Recovery + 3*time.Second
		var transfers sync.WaitGroup
		defer transfers.Wait()
		transfers.Go(func() { _ = recorder.Transfers(ctx, cluster, time.Duration(len(outageKinds))*(gap+length)) }) // It never fails.
		for _, kind := range outageKinds {
			select {
			case <-ctx.Done():
			case <-time.After(gap):
				err = errors.Join(err, cluster.Strike(ctx, kind, 0, length))
			}
		}
		return err
	}
}
