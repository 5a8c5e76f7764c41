package cache

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
)

const (
	rebuildBytes   = 4 << 30
	plainStreams   = 32
	rebuildLatency = 10 * time.Millisecond
)

// An origin serves one chunk over and over, so a huge file takes no memory.
type origin struct {
	url    string
	client *http.Client
	sum    bucket.Sum
}

func newOrigin(b *testing.B) *origin {
	s := newSource("chunk", bucket.ChunkBytes)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(rebuildLatency)
		w.Header().Set("Content-Length", fmt.Sprint(len(s.data)))
		_, _ = w.Write(s.data)
	}))
	b.Cleanup(server.Close)
	return &origin{server.URL, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}, s.link.Sums[0]}
}

func (o *origin) links(files int) (links []bucket.Link) {
	for i := range files {
		sums := slices.Repeat([]bucket.Sum{o.sum}, rebuildBytes/files/bucket.ChunkBytes)
		links = append(links, bucket.Link{Key: fmt.Sprint(i), Size: int64(rebuildBytes / files), Sums: sums})
	}
	return links
}

func (o *origin) fetch(_ context.Context, link bucket.Link, chunk int, dst Sink) error {
	resp, err := o.client.Get(o.url)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return dst.Stream(resp.Body)
}

// plain is the yardstick: parallel ranges streamed to disk, with no checking.
func (o *origin) plain(b *testing.B, links []bucket.Link) {
	var group errgroup.Group
	group.SetLimit(plainStreams)
	var disks []*os.File
	for range links {
		disk, err := os.CreateTemp(b.TempDir(), "")
		must(b, err)
		defer disk.Close()
		defer os.Remove(disk.Name())
		disks = append(disks, disk)
	}
	for i := range links[0].Sums {
		for _, disk := range disks {
			group.Go(func() error {
				resp, err := o.client.Get(o.url)
				if err != nil {
					return err
				}
				defer resp.Body.Close()
				start, _ := links[0].Chunk(i)
				_, err = io.CopyBuffer(io.NewOffsetWriter(disk, start), resp.Body, make([]byte, 1<<20))
				return err
			})
		}
	}
	must(b, group.Wait())
	b.StopTimer()
}

func (o *origin) cold(b *testing.B, links []bucket.Link) {
	c := open(b, b.TempDir(), 0)
	var group errgroup.Group
	files := make([]*File, len(links))
	for i, link := range links {
		group.Go(func() (err error) {
			files[i], err = c.Get(b.Context(), link, o.fetch)
			return err
		})
	}
	must(b, group.Wait())
	b.StopTimer()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64(stats.HeapInuse>>20), "heap-MiB")
	for _, f := range files {
		f.Release()
	}
}

func BenchmarkRebuild(b *testing.B) {
	o := newOrigin(b)
	ways := []struct {
		name string
		run  func(*testing.B, []bucket.Link)
	}{{"plain", o.plain}, {"cache", o.cold}}
	for _, files := range []int{1, 8} {
		for _, way := range ways {
			b.Run(fmt.Sprintf("files=%d/%s", files, way.name), func(b *testing.B) {
				b.SetBytes(rebuildBytes)
				for b.Loop() {
					way.run(b, o.links(files))
					b.StartTimer()
				}
			})
		}
	}
}
