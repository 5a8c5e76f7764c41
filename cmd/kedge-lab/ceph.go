package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"kedge.dev/kedge/lab/ceph"
)

type cephCommand struct {
	MiB int64 `name:"mib" default:"4096" help:"How much it can hold."`
	// OnDisk lets the data outlast a killed OSD. The gain was not measured. It is off because most tests kill none,
	// and need no disk. Turn it on for those that do. No journal entry covers the flag; journal/measurements/ceph.md has what was
	// tried on Ceph.
	OnDisk  bool     `help:"Keep the data in sparse files, so that an OSD may be killed. Default: in memory."`
	Command []string `arg:"" optional:"" passthrough:"partial" help:"Run this, and then stop. Default: print the environment, and serve until interrupted."`
}

func (*cephCommand) Help() string {
	return `The bucket's URL is in KEDGE_TEST_BUCKET, and its credentials in AWS_*. All data is in a temporary folder, and is removed at the end. Example:

    kedge-lab ceph go test ./lab/e2e`
}

func (c *cephCommand) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "kedge-ceph")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := ceph.Start(ctx, ceph.Config{Dir: dir, Bytes: c.MiB << 20, OnDisk: c.OnDisk})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	progressOf("ceph")("ready")
	env := append([]string{"KEDGE_TEST_BUCKET=" + cluster.Bucket}, cluster.Env...)
	if len(c.Command) == 0 {
		fmt.Println("export", strings.Join(env, " "))
		<-ctx.Done()
		return nil
	}
	cmd := exec.CommandContext(ctx, c.Command[0], c.Command[1:]...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	return cmd.Run()
}
