// Package ceph runs a small Ceph on loopback, from Debian's packages: a monitor,
// three OSDs that each hold every object, and two gateways behind one address.
// It is the store that we did not write, and that is really distributed.
//
// A daemon that dies is started again after a second, so a fault is one kill away.
package ceph

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/child"
)

const (
	osds, gateways = 3, 2
	// An OSD listens on four ports, and takes new ones if it is wrongly marked down.
	portsPerOSD  = 8
	startTimeout = 2 * time.Minute
	// name is that of the bucket, and of the user who owns it.
	name = "kedge"
)

// ErrNotInstalled is what [Start] returns on a machine without Ceph.
var ErrNotInstalled = errors.New("this machine has no Ceph: install radosgw, ceph-mon, ceph-osd and ceph-common")

// settings takes the folder, the cluster's id, the monitor's address, the OSDs' range of ports,
// their kind of store and its size. Deleted data is freed in seconds and not in two hours, so
// that a test notices if Ceph frees too much.
const settings = `[global]
fsid = %[2]s
mon host = v2:%[3]s
public addr = 127.0.0.1
cluster addr = 127.0.0.1
ms bind msgr1 = false
ms bind port min = %[4]d
ms bind port max = %[5]d
ms mon client mode = crc
auth cluster required = none
auth service required = none
auth client required = none
run dir = %[1]s
admin socket =
crash dir = %[1]s
log file =
log to stderr = true
debug rgw = 0
mon cluster log file = %[1]s/cluster.log
mon data = %[1]s/mon
mon data avail crit = -1
paxos propose interval = 0.05
osd data = %[1]s/osd$id
osd objectstore = %[6]s
memstore device bytes = %[7]d
bluestore block size = %[7]d
osd crush chooseleaf type = 0
osd pool default pg num = 8
osd pool default pg autoscale mode = off
rgw data = %[1]s
rgw thread pool size = 64
rgw gc obj min wait = 5
rgw gc processor period = 5
`

// Config describes a cluster.
type Config struct {
	// Dir is an empty folder. It takes ceph.conf, the data and the logs.
	Dir string
	// Bytes is how much the cluster can hold.
	Bytes int64
	// OnDisk keeps the data in sparse files, where it outlives an OSD, and not in memory.
	OnDisk bool
}

// A Cluster is a running Ceph with one empty bucket.
type Cluster struct {
	// Bucket is its URL. Connections to it go to each gateway in turn.
	Bucket string
	// Env has its credentials, and leads Ceph's own commands to this cluster.
	Env []string

	dir      string
	daemons  []*child.Supervisor
	balancer net.Listener
}

// Start returns once the bucket can be used.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	for _, program := range []string{"ceph", "ceph-mon", "ceph-osd", "radosgw"} {
		if _, err := exec.LookPath(program); err != nil {
			return nil, ErrNotInstalled
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	c := &Cluster{dir: config.Dir}
	c.Env = []string{"CEPH_CONF=" + c.path("ceph.conf")}
	err := c.startStorage(ctx, config)
	if err == nil {
		err = c.startGateways(ctx)
	}
	if err != nil {
		c.Stop()
		return nil, fmt.Errorf("start Ceph: %w", err)
	}
	return c, nil
}

// Stop kills the daemons.
func (c *Cluster) Stop() {
	if c.balancer != nil {
		_ = c.balancer.Close()
	}
	for _, d := range c.daemons {
		d.Stop(syscall.SIGKILL)
	}
}

func (c *Cluster) startStorage(ctx context.Context, config Config) error {
	id, monitor, port, store := newUUID(), child.FreeAddress(), child.FreePorts(osds*portsPerOSD), "memstore"
	if config.OnDisk {
		store = "bluestore"
	}
	text := fmt.Appendf(nil, settings, c.dir, id, monitor, port, port+osds*portsPerOSD-1, store, config.Bytes)
	if err := os.WriteFile(c.path("ceph.conf"), text, 0o600); err != nil {
		return err
	}
	err := c.run(ctx,
		[]string{"monmaptool", "--create", "--addv", "a", "[v2:" + monitor + "]", "--fsid", id, c.path("monmap")},
		[]string{"ceph-mon", "--mkfs", "-i", "a", "--monmap", c.path("monmap")})
	if err != nil {
		return err
	}
	// Ceph's own clients wait for a daemon that is starting.
	atOnce := func(context.Context) bool { return true }
	if err := c.add("mon", atOnce, "ceph-mon", "-f", "-i", "a").Start(ctx); err != nil {
		return err
	}
	var starts errgroup.Group
	for i := range osds {
		n, id := strconv.Itoa(i), newUUID()
		osd := c.add("osd"+n, atOnce, "ceph-osd", "-f", "-i", n)
		starts.Go(func() error {
			err := c.run(ctx,
				[]string{"mkdir", c.path("osd" + n)},
				[]string{"ceph", "osd", "new", id, n},
				[]string{"ceph-osd", "--mkfs", "-i", n, "--osd-uuid", id})
			if err != nil {
				return err
			}
			return osd.Start(ctx)
		})
	}
	return starts.Wait()
}

// startGateways starts one at a time, since the first makes the pools and the zone.
func (c *Cluster) startGateways(ctx context.Context) (err error) {
	var addresses []string
	for i := range gateways {
		gateway, address := "rgw"+strconv.Itoa(i), child.FreeAddress()
		ready := child.Answers(http.DefaultClient, "http://"+address)
		err := c.add(gateway, ready, "radosgw", "-f", "-n", "client."+gateway, "--rgw-frontends=beast tcp_nodelay=1 endpoint="+address).Start(ctx)
		if err != nil {
			return err
		}
		addresses = append(addresses, address)
	}
	if c.balancer, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return err
	}
	go balance(c.balancer, addresses)
	return c.makeBucket(ctx, "http://"+c.balancer.Addr().String())
}

func (c *Cluster) makeBucket(ctx context.Context, endpoint string) error {
	const region = "us-east-1"
	secret := rand.Text()
	err := c.run(ctx, []string{"radosgw-admin", "user", "create", "--uid", name, "--display-name", name, "--access-key", name, "--secret-key", secret})
	if err != nil {
		return err
	}
	c.Bucket = endpoint + "/" + name
	c.Env = append(c.Env, "AWS_ACCESS_KEY_ID="+name, "AWS_SECRET_ACCESS_KEY="+secret, "AWS_REGION="+region)
	credentials := func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: name, SecretAccessKey: secret}, nil
	}
	client := s3.New(s3.Options{BaseEndpoint: &endpoint, UsePathStyle: true, Region: region, Credentials: aws.CredentialsProviderFunc(credentials)})
	_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(name)})
	return err
}

func (c *Cluster) path(name string) string { return filepath.Join(c.dir, name) }

// add returns a daemon that has yet to be started, and that Stop will end.
func (c *Cluster) add(name string, ready func(context.Context) bool, argv ...string) *child.Supervisor {
	command := child.Command{Argv: argv, Env: append(os.Environ(), c.Env...), Log: c.path(name + ".log"), Ready: ready}
	d := &child.Supervisor{Command: command, MaxStartTime: startTimeout}
	c.daemons = append(c.daemons, d)
	return d
}

// run runs commands in turn, each to its end.
func (c *Cluster) run(ctx context.Context, commands ...[]string) error {
	for _, argv := range commands {
		cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
		cmd.Env = append(os.Environ(), c.Env...)
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", argv, err, out)
		}
	}
	return nil
}

func newUUID() string {
	b := make([]byte, 16)
	rand.Read(b)
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}
