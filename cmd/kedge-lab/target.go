package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kedge.dev/kedge/lab/target"
)

// targetFlags name the Kedge cluster to measure, in one of three ways.
type targetFlags struct {
	URL     []string `group:"Target" xor:"target" help:"Servers to use, such as http://host:7401."`
	Token   string   `group:"Target" help:"The token for --url."`
	Store   string   `group:"Target" help:"The stand-in store behind --url, for its latency and size." placeholder:"URL"`
	CA      string   `group:"Target" name:"ca" type:"existingfile" help:"Trust this certificate, for servers with TLS." placeholder:"FILE"`
	Cluster string   `group:"Target" xor:"target" type:"existingfile" help:"Use the cluster of this cluster.json." placeholder:"FILE"`
	Start   string   `group:"Target" xor:"target" help:"Run this kedge binary as 'kedge dev', and stop it afterwards." placeholder:"BINARY"`
	// Bucket measures on a real store. The gain was not measured. It is off because it needs a bucket and credentials.
	// Give it to learn how your store does. No journal entry covers the flag.
	Bucket  string   `group:"Target" help:"Have --start run its servers on this bucket, with TLS and four cores each, and no stand-in." placeholder:"URL"`
	Servers int      `group:"Target" default:"8" help:"How many servers --start runs."`
	DevArg  []string `group:"Target" sep:"none" help:"One more argument for 'kedge dev', or with --field for 'kedge serve', as in --dev-arg=--retain=1m."`
	Tier    string   `group:"Target" enum:",reference,fast,slow,none" default:"" help:"Set the stand-in's latency: reference, fast, slow or none."`
	Dir     string   `group:"Target" type:"path" help:"Keep data here, and use it again. Default: a temporary folder."`
	Label   string   `group:"Target" default:"kedge" help:"The target's name in results and plots."`
	// Nginx measures the default settings as they are deployed. It only measures, and no gain was measured. It is off because it needs
	// that program. Give it for each figure that you publish with the defaults. See journal/decisions/load-generator.md.
	Nginx string `group:"Target" help:"Send Git's requests through this nginx, with the manual's settings. The servers of --start then lack --own-connections." placeholder:"BINARY"`

	// Field gives figures that are closer to real use. It only measures, and no gain was measured. It is off because
	// it takes longer, and needs more of the machine. Turn it on for figures that you will publish. See
	// journal/measurements/field-before.md.
	Field       bool   `group:"Field" help:"Field conditions: TLS, S3's limits, history of real shape, and clients as they are in real life."`
	StoreBinary string `group:"Field" help:"The kedge that runs the store for --start. Default: the one beside this program." placeholder:"BINARY"`
}

// fieldCores is the size of a server under field conditions.
const fieldCores = 4

var errNoTarget = errors.New("say what to measure: --url, --cluster or --start")

func (f *targetFlags) given() bool { return len(f.URL) > 0 || f.Cluster != "" || f.Start != "" }

// makeDir makes sure of f.Dir, and returns a function that removes it if it is
// temporary.
func (f *targetFlags) makeDir() (remove func(), err error) {
	if f.Dir != "" {
		return func() {}, os.MkdirAll(f.Dir, 0o755)
	}
	f.Dir, err = os.MkdirTemp("", "kedge-lab")
	return func() { _ = os.RemoveAll(f.Dir) }, err
}

// use calls do with the cluster, which it starts and stops if so asked.
func (f *targetFlags) use(ctx context.Context, do func(*target.Cluster) error) (err error) {
	cluster := &target.Cluster{Token: f.Token, Store: target.Process{URL: f.Store}}
	for _, url := range f.URL {
		cluster.Servers = append(cluster.Servers, target.Process{URL: strings.TrimSuffix(url, "/")})
	}
	switch {
	case !f.given():
		return errNoTarget
	case f.Tier != "" && len(f.URL) > 0 && f.Store == "":
		return errors.New("with --url, --tier needs --store")
	case f.Cluster != "":
		if cluster, err = target.ReadCluster(f.Cluster); err != nil {
			return err
		}
	case f.Start != "":
		var stop func()
		if cluster, stop, err = f.start(ctx); err != nil {
			return err
		}
		defer stop()
	}
	if err := f.configure(ctx, cluster); err != nil {
		return err
	}
	if f.Nginx != "" {
		dir, err := os.MkdirTemp(f.Dir, "nginx")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		stop, err := cluster.BehindNginx(ctx, f.Nginx, dir)
		if err != nil {
			return err
		}
		defer stop()
	}
	return do(cluster)
}

func (f *targetFlags) start(ctx context.Context) (cluster *target.Cluster, stop func(), err error) {
	dir := filepath.Join(f.Dir, "kedge")
	if !f.Field && f.Bucket == "" {
		args := f.DevArg
		if f.Nginx != "" {
			args = append(args, "--no-own-connections")
		}
		return target.StartDev(ctx, f.Start, dir, f.Servers, args)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	store := cmp.Or(f.StoreBinary, filepath.Join(filepath.Dir(self), "kedge"))
	return target.Field{Binary: f.Start, StoreBinary: store, Bucket: f.Bucket, Dir: dir, Servers: f.Servers, Cores: fieldCores, Flags: f.DevArg}.Start(ctx)
}

func (f *targetFlags) configure(ctx context.Context, cluster *target.Cluster) (err error) {
	if f.CA != "" {
		err = cluster.Trust(f.CA)
	}
	if err == nil && f.Tier != "" {
		err = cluster.SetTier(ctx, strings.Replace(f.Tier, "reference", "standard", 1))
	}
	if err == nil && f.Field && cluster.Store.URL != "" {
		err = cluster.SetS3Limits(ctx)
	}
	if f.Field && !strings.HasPrefix(cluster.Servers[0].URL, "https:") {
		progressOf(f.Label)("these servers have no TLS, so this is short of field conditions")
	}
	return err
}

// silences counts how often the servers of --start have logged that a peer stopped
// answering. No metric has that.
func (f *targetFlags) silences() (count int) {
	for _, pattern := range []string{"*.log", "*/*.log"} {
		logs, _ := filepath.Glob(filepath.Join(f.Dir, "kedge", pattern))
		for _, name := range logs {
			log, _ := os.ReadFile(name)
			count += bytes.Count(log, []byte("peer is silent"))
		}
	}
	return count
}

var launched = time.Now()

// progressOf returns a function that tells the user what a target is doing.
func progressOf(label string) func(string) {
	return func(text string) {
		fmt.Fprintf(os.Stderr, "%6.1f s  %s: %s\n", time.Since(launched).Seconds(), label, text)
	}
}
