package target

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/report"
)

// AnonBytes returns a process's real memory without mapped files, which Linux
// calls RssAnon. It is zero if the process has ended, or on another system.
func AnonBytes(pid int) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "RssAnon:")
	var kib int64
	_, _ = fmt.Sscan(rest, &kib)
	return kib << 10
}

// AnonBytes returns that of each server. It is nil unless that is known of some server.
func (c *Cluster) AnonBytes() []int64 {
	each := make([]int64, len(c.Servers))
	for i := range each {
		each[i] = AnonBytes(c.PID(i))
	}
	if slices.Max(each) == 0 {
		return nil
	}
	return each
}

// SlowWrites returns the slowest write of each second between two times, if the
// store is a stand-in that tells.
func (c *Cluster) SlowWrites(ctx context.Context, start, end time.Time) (writes []report.StoreWrite) {
	all, _ := control.New(c.Store.URL).SlowWrites(ctx, start.Add(-time.Minute))
	for _, w := range all {
		if took := time.Duration(w.Took); w.Began.Before(end) && w.Began.Add(took).After(start) {
			writes = append(writes, report.StoreWrite{
				AtSeconds: w.Began.Sub(start).Seconds(), Op: string(w.Op), Key: w.Key, Bytes: w.Bytes, Took: took, Disk: time.Duration(w.Disk),
			})
		}
	}
	return writes
}
