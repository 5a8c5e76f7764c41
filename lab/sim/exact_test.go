package sim

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/gotool"
)

// exactRuntime takes from Go all that it leaves to chance, so that a seed replays exactly. The paths are under GOROOT/src.
var exactRuntime = []edit{
	// One stream makes every random choice in the simulated world: the order of a map, of the cases of a select,
	// and of timers that are due in the same instant. It starts alike for all seeds, which then draw on it differently.
	{"runtime/synctest.go", "type synctestBubble struct {\n", "type synctestBubble struct {\ndraws uint64\n"},
	{"runtime/synctest.go", "var bubbleGen ", `
		//go:nosplit
		func (b *synctestBubble) draw() uint64 {
			b.draws++
			x := (b.draws + uint64(b.now)) * 0x9e3779b97f4a7c15
			x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
			x = (x ^ x>>27) * 0x94d049bb133111eb
			return x ^ x>>31
		}
		// Packages draw on this as they are initialised.
		var beforeBubble synctestBubble
		var bubbleGen `},
	{"runtime/rand.go", "\tmp := getg().m\n\tc := &mp.chacha8\n", `
		if b := getg().bubble; b != nil { return b.draw() }
		if getg().goid == 1 { return beforeBubble.draw() }
		mp := getg().m
		c := &mp.chacha8
	`},
	{"runtime/rand.go", "\tglobalRand.state.Init(*seed)\n", "globalRand.state.Init([32]byte{})\n"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(getg().bubble.draw())"},

	// A goroutine runs until it blocks, however long the machine takes over it or over its system calls.
	{"runtime/proc.go", "func retake(now int64) uint32 {\n", "func retake(now int64) uint32 {\nif true { return 0 }\n"},
	{"runtime/proc.go", "pp.schedtick%61 == 0 &&", "bubbleGen.Load() == 0 && pp.schedtick%61 == 0 &&"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n", "func internal_sync_nanotime() int64 {\nif b := getg().bubble; b != nil { return b.now }\n"},

	// Garbage is collected only between instants, and nothing shows that it was.
	{"runtime/synctest.go", "\t\tlock(&bubble.mu)\n\t\tif bubble.active < 0 {\n", `
		if gcController.heapLive.Load() > max(32<<20, 2*gcController.heapMarked) {
			gp.bubble = nil
			GC()
			forgetFreedPointers()
			Gosched()
			gp.bubble = bubble
		}
		lock(&bubble.mu)
		if bubble.active < 0 {
	`},
	{"runtime/mgc.go", "if poolcleanup != nil {", "if poolcleanup != nil && bubbleGen.Load() == 0 {"},

	// Growing the stacks of short-lived goroutines would take 8% of a schedule's time.
	{"runtime/stack.go", "var startingStackSize uint32 = fixedStack", "var startingStackSize uint32 = 16 << 10"},
	{"runtime/proc.go", "newg = malg(stackMin)", "newg = malg(int32(startingStackSize))"},
	{"runtime/runtime1.go", "debug.adaptivestackstart = 1", "debug.adaptivestackstart = 0"},

	// Addresses differ between runs, so a map hashes the order in which it met each pointer instead.
	{"runtime/alg.go", "useAeshash = true", "for i := range hashkey { hashkey[i] = uintptr(bootstrapRand()) }"},
	{"runtime/hash64.go", "func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {\n\ta := r8(p)\n", `
		// The keys are inverted, or they would be numbered in turn.
		var pointerNumbers map[uintptr]uintptr
		var pointersMet uintptr

		func forgetFreedPointers() {
			for key := range pointerNumbers {
				if s := spanOfHeap(^key); s == nil || s.isFree(s.objIndex(^key)) {
					delete(pointerNumbers, key)
				}
			}
		}

		func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {
			a := r8(p)
			if pointerNumbers != nil && spanOfHeap(a) != nil {
				if pointerNumbers[^a] == 0 {
					pointersMet++
					pointerNumbers[^a] = pointersMet
				}
				a = pointerNumbers[^a]
			}
	`},
	{"runtime/proc.go", "\tgcenable()\n", "gcenable()\npointerNumbers = map[uintptr]uintptr{}\n"},
}

// isChild is set in a process that runs one schedule, or one fleet, for the test that started it.
var isChild = flag.Bool("child", false, "run the test in this process")

// cores has a place for each child that may run at once.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// hangTime ends a child that spins. No timer of its own could, since nothing interrupts a goroutine.
const hangTime = 20 * time.Minute

// runChild runs one test of a program, on one thread, and returns all that it printed.
func runChild(ctx context.Context, binary, test string, flags ...string) (string, error) {
	cores <- struct{}{}
	defer func() { <-cores }()
	ctx, cancel := context.WithTimeout(ctx, hangTime)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, append(flags, "-child", "-test.run=^"+test+"$")...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
	// All children choose the same names for their temporary files.
	temporary := must(os.MkdirTemp(workshop, ""))
	defer os.RemoveAll(temporary)
	cmd.Env = append(os.Environ(), "TMPDIR="+temporary, "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	if !detectsRaces() {
		cmd.Env = append(cmd.Env, "GOGC=off")
	}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// workshop is the folder of the programs that the tests build.
var workshop string

func TestMain(m *testing.M) {
	flag.Parse()
	if !*isChild {
		workshop = must(os.MkdirTemp("", "kedge-sim-"))
		defer os.RemoveAll(workshop)
	}
	m.Run()
}

var goRoot = sync.OnceValue(func() string { return must(gotool.LinkGoRoot(workshop)) })

// buildExact builds this package's tests on the exact runtime, with some edits to Kedge.
func buildExact(dir string, edits []gotool.Edit, flags ...string) (binary string, _ error) {
	for _, e := range exactRuntime {
		edits = append(edits, gotool.Edit{File: filepath.Join(goRoot(), "src", e.file), Old: e.old, New: e.new})
	}
	overlay, err := gotool.Overlay(dir, "exact", edits...)
	if err != nil {
		return "", err
	}
	binary = filepath.Join(dir, "sim.test")
	build := exec.Command("go", append([]string{"test", "-c", "-vet=off", "-ldflags=-w", "-overlay", overlay, "-o", binary}, flags...)...)
	build.Env = append(os.Environ(), "GOROOT="+goRoot())
	if *thorough { // The builds with planted bugs would leave gigabytes in the user's cache.
		build.Env = append(build.Env, "GOCACHE="+filepath.Join(workshop, "cache"))
	}
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return binary, nil
}

// detectsRaces reports whether this program has the race detector, which shuffles goroutines on purpose.
func detectsRaces() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// simulator returns the program that runs schedules and fleets.
var simulator = sync.OnceValue(func() string {
	if detectsRaces() {
		return os.Args[0]
	}
	return must(buildExact(workshop, nil))
})
