package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/log/wal"
)

type bucketCopyCommand struct {
	From string `arg:"" help:"The bucket, as its servers are given it. It is only read."`
	To   string `arg:"" help:"An empty bucket or file:///DIR, or an earlier copy."`

	// Follow keeps the copy fresh: with 10s, under 250 pushes a second, it was at most 17.6 s old. It is off so that
	// the command ends. Turn it on for a standby. See journal/decisions/bucket-copy.md.
	Follow time.Duration `placeholder:"GAP" help:"Keep running, and copy again this long after each pass, such as 10s."`
	Keep   time.Duration `default:"24h" help:"How long a file stays in the copy, at least, once the source has deleted it."`
	// Accept is off because it gives up the last good version of a key. See journal/decisions/copy-never-gets-worse.md.
	Accept []string `placeholder:"KEY" help:"Give up the copy's version of a key that a pass has named, and take the source's. May be repeated."`
	// Metrics lets an alert watch the copy's age. The gain was not measured. It is off because it opens a port that
	// asks for no token. Turn it on with Follow. No journal entry covers it; see docs/recovery.md.
	Metrics   string `placeholder:"ADDRESS" help:"Serve /metrics here, such as :7410."`
	ToProfile string `placeholder:"NAME" help:"The AWS profile for TO, if that needs other credentials than FROM."`
	WorkDir   string `type:"path" placeholder:"DIR" help:"For the logs and ref tables that it reads. Default: in your cache folder."`
}

func (*bucketCopyCommand) Help() string {
	return `Once the copy is promoted, servers can start on it, with the same secret. Each repository in it is whole, even if this command is killed. Pushes that are later than the copy are lost with the source. If the source has lost or damaged a key, or has an older one, the copy keeps its own, and each pass fails. Example:

    kedge bucket copy s3://acme-git s3://acme-git-copy --follow 10s

While a pass fails for such a key, the copy's time stands still and nothing in it expires. --accept takes no damaged key or lower format level, and deletes neither keys/data nor format/level. Before you accept an index, resume its repository if that is held, or begin it again if the index is lost. A new copier ends a running --follow, so add the flag to that one.

A pass also fails if either bucket has lost or damaged a file: run kedge repair on it, from the other. Bytes that changed under the same ETag are found within 30 days. It fails too if the source's format level is newer than this build, so upgrade the copier, or if the last pass was over 30 million records ago, since a rollback could not be ruled out.

Until the copy is promoted, only kedge verify, export and repair work on it.`
}

func (c *bucketCopyCommand) Run(ctx context.Context) error {
	if c.Follow < 0 || c.Keep < 0 {
		return errors.New("--follow and --keep must not be negative")
	}
	return outlastIf(ctx, c.Follow > 0, c.isNew, c.run)
}

// isNew reports whether the destination answers, and has no repository.
func (c *bucketCopyCommand) isNew(ctx context.Context) bool {
	to, err := openBucketAs(ctx, c.To, "copy", c.ToProfile)
	if err != nil {
		return false
	}
	defer to.Close()
	indexes, err := to.List(ctx, wal.IndexPrefix, "", 1)
	return err == nil && len(indexes) == 0
}

func (c *bucketCopyCommand) run(ctx context.Context) error {
	from, err := openBucket(ctx, c.From, "copy")
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := openBucketAs(ctx, c.To, "copy", c.ToProfile)
	if err != nil {
		return err
	}
	defer to.Close()
	a, b := strings.TrimSuffix(from.Address(), "/")+"/", strings.TrimSuffix(to.Address(), "/")+"/"
	if strings.HasPrefix(a, b) || strings.HasPrefix(b, a) {
		return errors.New("FROM and TO are the same, or one lies within the other")
	}
	dir, err := newWorkDir(cmp.Or(c.WorkDir, defaultWorkDir()))
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	copier, err := bucketcopy.Open(ctx, bucketcopy.Config{From: from, To: to, Dir: dir, Keep: c.Keep, Accept: c.Accept, Log: slog.New(slog.NewTextHandler(os.Stderr, nil))})
	if err != nil {
		return advise(err)
	}
	defer copier.Close()
	c.Accept = nil // It begins again after a resume, whose losses nobody has accepted yet.
	err = c.copy(ctx, copier)
	return advise(cmp.Or(err, copier.Save(context.WithoutCancel(ctx))))
}

func (c *bucketCopyCommand) copy(ctx context.Context, copier *bucketcopy.Copier) error {
	registry := prometheus.NewRegistry()
	show := reporter(copier, promauto.With(registry))
	if c.Metrics != "" {
		listener, err := net.Listen("tcp", c.Metrics)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		web := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: time.Minute}
		defer web.Close()
		go func() { _ = web.Serve(listener) }() // Whoever scrapes it notices if it fails.
	}
	if c.Follow > 0 {
		return copier.Follow(ctx, c.Follow, func(report bucketcopy.Report, err error) {
			if err != nil {
				progress(fmt.Sprintf("The pass failed, and will be made again: %v", err))
			}
			show(report)
		})
	}
	report, err := copier.Pass(ctx)
	show(report)
	if err != nil {
		return err
	}
	deleted, err := copier.Prune(ctx)
	if deleted > 0 {
		fmt.Printf("Deleted %d keys that the source has lacked for over %v.\n", deleted, c.Keep)
	}
	return err
}

// reporter returns what shows the end of a pass, in words and in metrics.
func reporter(copier *bucketcopy.Copier, metrics promauto.Factory) func(bucketcopy.Report) {
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kedge_copy_age_seconds", Help: "The copy has every change that is older than this. It is +Inf until a pass has had no failure.",
	}, func() float64 {
		if asOf := copier.AsOf(); !asOf.IsZero() {
			return time.Since(asOf).Seconds()
		}
		return math.Inf(1)
	})
	metrics.NewCounterFunc(prometheus.CounterOpts{Name: "kedge_copy_written_bytes_total", Help: "Bytes written to the copy."},
		func() float64 { return float64(copier.WrittenBytes()) })
	repos := metrics.NewGaugeVec(prometheus.GaugeOpts{
		Name: "kedge_copy_repositories", Help: "Repositories that the last pass listed, copied, failed to copy, or found damaged in the source.",
	}, []string{"outcome"})
	return func(r bucketcopy.Report) {
		for outcome, n := range map[string]int{"listed": r.Repos, "copied": r.Copied, "failed": r.Failed + r.Held, "damaged": r.Damaged} {
			repos.WithLabelValues(outcome).Set(float64(n))
		}
		age := "The copy is not complete yet."
		if asOf := copier.AsOf(); !asOf.IsZero() {
			age = fmt.Sprintf("The copy is %v old: it has every change up to %s.", time.Since(asOf).Round(time.Second), asOf.Format(time.RFC3339))
		}
		fmt.Printf("Copied %d of %d repositories, %s, in %v. %s\n", r.Copied, r.Repos, humanize.IBytes(uint64(r.Bytes)), r.Took.Round(time.Millisecond), age)
	}
}
