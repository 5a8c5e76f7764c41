package testcluster

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestOnlyQueueingForAProcessorIsLost(t *testing.T) {
	const ms = time.Millisecond
	before := map[string]threadTimes{"a": {time.Hour, time.Hour}, "ended": {time.Hour, time.Hour}}
	for name, c := range map[string]struct {
		a, b threadTimes
		want time.Duration
	}{
		"a deadlock":               {},
		"a loop with a processor":  {a: threadTimes{1000 * ms, 0}},
		"a tenth of a processor":   {threadTimes{100 * ms, 900 * ms}, threadTimes{100 * ms, 900 * ms}, 900 * ms},
		"a deadlock, with a timer": {a: threadTimes{0, 20 * ms}, want: 20 * ms},
	} {
		after := map[string]threadTimes{"a": {time.Hour + c.a.ran, time.Hour + c.a.queued}, "new": c.b}
		if got := lost(before, after, time.Second); got != c.want {
			t.Errorf("%s: lost %v, want %v", name, got, c.want)
		}
	}
}

func TestWaitEndsHoweverMuchIsLost(t *testing.T) {
	const late = time.Second
	if !isOver(waitTimeout+late, 0) || isOver(waitTimeout+late, 2*late) || !isOver(longestWait+late, longestWait) {
		t.Error("want a wait to end after waitTimeout that was not lost, or after longestWait")
	}
}

func TestThreadsOfChildrenAreRead(t *testing.T) {
	pid := strconv.Itoa(os.Getpid())
	for _, file := range []string{"schedstat", "children"} {
		if _, err := os.Stat("/proc/" + pid + "/task/" + pid + "/" + file); err != nil {
			t.Skip(err)
		}
	}
	child := exec.Command("sleep", "3600")
	must(t, child.Start())
	defer child.Wait()
	defer child.Process.Kill()
	threads := map[string]threadTimes{}
	readThreads(pid, threads)
	for dir := range threads {
		if strings.HasSuffix(dir, "/task/"+strconv.Itoa(child.Process.Pid)) {
			return
		}
	}
	t.Errorf("process %d is not among %v", child.Process.Pid, threads)
}
