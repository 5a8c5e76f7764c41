package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/dev/standin"
	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/internal/server"
)

type storeCommand struct {
	Dir    string `required:"" type:"path" help:"Folder for the data."`
	Listen string `default:"127.0.0.1:7400" help:"Address to listen on. Anyone who can reach it may read, write and inject faults."`
	// Tier, and the four flags that adjust it, make timings like those of a real store. The gain was not measured.
	// They are off because they only slow the store. Turn them on for benchmarks and fault checks. See
	// journal/decisions/stand-in-store.md for how exact the delays are.
	Tier         string         `default:"none" enum:"none,fast,standard,slow" help:"Latencies of writes and reads: none, fast (5 and 2 ms), standard (30 and 10) or slow (65 and 20, with a tail)."`
	WriteLatency *time.Duration `placeholder:"30ms" help:"Time a write takes, in place of the tier's."`
	ReadLatency  *time.Duration `placeholder:"10ms" help:"Time a read takes, in place of the tier's."`
	TailFraction *float64       `placeholder:"0.01" help:"Fraction of requests that are slower."`
	TailFactor   *float64       `placeholder:"4" help:"How many times slower they are."`
	// S3Limits keeps a benchmark from relying on more than S3 gives. The gain was not measured. It is off because it
	// only slows the store. Turn it on for figures that should hold on S3. See journal/measurements/field-before.md for runs with
	// it.
	S3Limits bool `name:"s3-limits" help:"Have S3's limits: 90 MB/s a connection, and 5,500 reads and 3,500 writes a second a prefix."`
	// Upstream tries a real store's behaviour under the stand-in's faults. The gain was not measured. It is off
	// because it needs a bucket and credentials. Turn it on to test against the store that you will use. See
	// journal/measurements/ceph.md for what a real store did differently.
	Upstream string `placeholder:"URL" help:"Keep the objects in this real bucket, http(s)://HOST/NAME/PREFIX, and only add latency and faults. It takes credentials from AWS_*."`
	// Fault shows how servers bear a store that misbehaves. The gain was not measured. It is off because it makes
	// requests fail or wait. Turn it on only in tests. No journal entry covers the flag; see lab/store.md.
	Fault []string `sep:"none" placeholder:"KIND,..." help:"A fault to start with, such as late,ops=put+swap,probability=0.01,delay=2s. See lab/store.md."`
}

func (c *storeCommand) Run(ctx context.Context) error {
	config := standin.Config{Dir: c.Dir, Upstream: c.Upstream, Latency: c.latency()}
	if c.S3Limits {
		config.Limits = control.S3Limits
	}
	for _, text := range c.Fault {
		fault, err := control.ParseFault(text)
		if err != nil {
			return err
		}
		config.Faults = append(config.Faults, fault)
	}
	store, err := standin.Open(config)
	if err != nil {
		return err
	}
	listener, err := server.Listen(c.Listen)
	if err != nil {
		return errors.Join(err, store.Close())
	}
	fmt.Printf("listening on http://%s\n", listener.Addr())

	failed := make(chan error, 1)
	go func() { failed <- store.Serve(listener) }()
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	return errors.Join(err, store.Close())
}

func (c *storeCommand) latency() control.Latency {
	l := control.Tiers[c.Tier]
	if c.WriteLatency != nil {
		l.Write = control.Duration(*c.WriteLatency)
	}
	if c.ReadLatency != nil {
		l.Read = control.Duration(*c.ReadLatency)
	}
	if c.TailFraction != nil {
		l.TailFraction = *c.TailFraction
	}
	if c.TailFactor != nil {
		l.TailFactor = *c.TailFactor
	}
	return l
}
