package refs

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
)

const benchRefs = 2_000_000

// benchRef returns the i'th ref of a repository with 25% branches, 5% tags and
// 70% others.
func benchRef(i int) Ref {
	ref := makeRef("", i)
	switch {
	case i%20 == 0:
		ref.Name = fmt.Sprintf("refs/tags/build-%d", i)
	case i%20 <= 5:
		ref.Name = fmt.Sprintf("refs/heads/agent/%d/task-%d", i%49_999, i)
	default:
		ref.Name = fmt.Sprintf("refs/pull/%d/head", i)
	}
	for j := range ref.ID.Head() {
		ref.ID.Head()[j] = byte(rand.Uint32())
	}
	return ref
}

func hugeOverlay() *Map {
	m := NewMap()
	for i := range benchRefs {
		m.Set(benchRef(i), 1)
	}
	return m
}

func sampleNames() []string {
	names := make([]string, 1<<16)
	for i := range names {
		names[i] = benchRef(rand.N(benchRefs)).Name
	}
	return names
}

// busy puts two more tables and 10,000 changes on top of m.
func busy(b *testing.B, m *Map) *Map {
	for _, changes := range []int{100_000, 10_000, 10_000} {
		if m.Changes() > 0 {
			m = checkpoint(b, m)
		}
		m = m.Clone()
		for range changes {
			m.Set(benchRef(rand.N(benchRefs)), 2)
		}
	}
	return m
}

func BenchmarkMap(b *testing.B) {
	m := checkpoint(b, hugeOverlay())
	b.Run("one-table", func(b *testing.B) { benchmarkReads(b, m) })
	m = busy(b, m)
	b.Run("busy", func(b *testing.B) { benchmarkReads(b, m) })
	b.Run("busy/Clone+Set", func(b *testing.B) {
		for ref := benchRef(1); b.Loop(); {
			m.Clone().Set(ref, 3)
		}
	})
}

func benchmarkReads(b *testing.B, m *Map) {
	names := sampleNames()
	b.Run("Get", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			if _, ok, err := m.Get(names[i%len(names)]); !ok {
				b.Fatal("missing", err)
			}
		}
	})
	b.Run("Conflict", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			if other, err := m.Conflict(names[i%len(names)], ""); other != "" || err != nil {
				b.Fatal(other, err)
			}
		}
	})
	for _, prefix := range []string{"refs/heads/agent/42/", "refs/"} {
		b.Run("Scan="+prefix, func(b *testing.B) {
			refs := 0
			for b.Loop() {
				for _, err := range m.Scan(prefix, "") {
					refs++
					if err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(refs)/1e6/b.Elapsed().Seconds(), "Mrefs/s")
		})
	}
}

func BenchmarkFlushHugePush(b *testing.B) {
	m := hugeOverlay()
	for b.Loop() {
		_, err := m.Flush(io.Discard)
		must(b, err)
	}
}

// A day of checkpoints, one every 10 s, at 250 pushes a second that create and
// delete branches. One branch in 50 is never deleted.
func BenchmarkDayOfChurn(b *testing.B) {
	m := checkpoint(b, hugeOverlay())
	for b.Loop() {
		after, writtenBytes, maxTables := churn(b, m, 8640, 1250, 50)
		b.ReportMetric(float64(writtenBytes)/8640/1e3, "kB/checkpoint")
		b.ReportMetric(float64(maxTables), "max-tables")
		b.ReportMetric(float64(after.tables[0].Len()-benchRefs), "refs-added-to-oldest")
	}
}
