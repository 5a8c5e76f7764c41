package sim

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// From firstAppendixSeed on, the packs of rushes also meet purges, and either forks or restores and undeletes.
const firstAppendixSeed = firstCrowdedSeed + firstCrowdedSeed/2

func (w *world) triesAppendices() bool { return w.isCrowded() && w.seed >= firstAppendixSeed }

var appendixBugs = []bug{
	{
		// All of an appendix counts as stored, whatever its pushes' verdicts.
		"list-a-whole-appendix", regexp.MustCompile(`of a refused push, is served`),
		[]edit{{"log/wal/push.go", "\tif v, err := p.check(s, e); err != nil || v.Code != Accepted {\n", `
			if v, err := p.check(s, e); err != nil || v.Code != Accepted {
				if e.Appendix != nil {
					s.appendPack(p.Pack)
				}
		`}},
	},
	{
		// Only the record is written, so its packs are in nobody's memory once their writer has gone.
		"write-no-appendix", regexp.MustCompile(`the bucket lacks`),
		[]edit{{"log/wal/appendix.go", "first.AppendixBytes}, file", "first.AppendixBytes}, file[:end]"}},
	},
}

func TestSchedulesWithAppendices(t *testing.T) {
	long.Test(t)
	const leastSeeds = 4
	tally := runSchedules(t, firstAppendixSeed+*first, max(leastSeeds, seedCount()/(6*largeBlobEvery)))
	for _, event := range []string{"pack in an appendix, accepted: true", "pack in an appendix, accepted: false", "secret in an appendix"} {
		if !t.Failed() && tally[event] == 0 {
			t.Errorf("no schedule has had a %q, so the simulation no longer tests that", event)
		}
	}
}

// leakInRushes pushes the secret many times at once. All but one are refused, and leave it where no list of packs leads.
func (c *client) leakInRushes(ctx context.Context, l *leaks) {
	for sleep(ctx, c.think(c.d, c.storm/4, burstTime)) == nil {
		secrets := l.all()
		_ = c.inLeaky(leaky[0], func(ctx context.Context, r *propose.Proposer, snap *replica.Snapshot) error {
			old, _, err := snap.Refs.Get(leakBranch)
			var all sync.WaitGroup
			for i := 0; i < rushPushes && err == nil; i++ {
				c.pushes++
				padding := randomFile(c.d, 4<<10)
				to := newChange(fmt.Sprint(c.name, c.pushes), secrets[len(secrets)-1], git.ID{}).sendingFile()
				request := push.Request{
					Updates: []wal.Update{{Name: leakBranch, Old: old.ID, New: to.id}}, Pack: bytes.NewReader(packOf(append(to.sent, padding))),
				}
				all.Go(func() {
					time.Sleep(time.Duration(i) * time.Microsecond)
					_, _ = push.Do(ctx, r, request)
				})
			}
			all.Wait()
			c.countAppendices(ctx, r, snap.Fingerprint())
			return err
		})
		_ = c.setRef(leaky[0], leakBranch, &change{})
	}
}

func (c *client) countAppendices(ctx context.Context, r *propose.Proposer, since wal.Fingerprint) {
	head, _ := r.Latest()
	records, _, _ := head.Index.RecordsAfter(ctx, since, r.ReadFile)
	for _, record := range records {
		if entries, _ := record.Read(ctx, r.Repo(), r.ReadFile); len(entries) > 0 && entries[0].Appendix != nil {
			c.count("secret in an appendix", 1)
		}
	}
}
