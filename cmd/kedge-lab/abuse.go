package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"kedge.dev/kedge/lab/abuse"
	"kedge.dev/kedge/lab/target"
)

type abuseCommand struct {
	URL     []string `group:"Target" xor:"target" help:"Servers of your own. The first is attacked, and data is loaded through the last."`
	CA      string   `group:"Target" name:"ca" type:"existingfile" help:"Trust this certificate, for servers with TLS." placeholder:"FILE"`
	Cluster string   `group:"Target" xor:"target" type:"existingfile" help:"Use the cluster of this cluster.json." placeholder:"FILE"`
	Start   string   `group:"Target" xor:"target" help:"Run this kedge binary, with TLS and four processors, and stop it afterwards." placeholder:"BINARY"`
	Servers int      `group:"Target" default:"1" help:"How many servers --start runs."`
	Dir     string   `group:"Target" type:"path" help:"Keep the data and logs of --start here. Default: a temporary folder."`

	Secret        string `group:"Access" help:"The cluster's secret, for --url."`
	VictimToken   string `group:"Access" and:"tokens" help:"In place of the secret: a token with admin access to lab-victim/*." placeholder:"TOKEN"`
	AttackerToken string `group:"Access" and:"tokens" help:"And one for lab-attacker/*, with another subject." placeholder:"TOKEN"`

	Memory     byteSize `group:"Limits" default:"1GiB" help:"The servers' --memory, which --start gives them. 0 leaves it unjudged."`
	CacheLimit byteSize `group:"Limits" default:"2GiB" help:"The servers' --cache-limit, likewise."`
	Link       byteSize `group:"Limits" default:"120MB" help:"What the attacker may send in a second, and receive: up to half of a server's link."`

	List bool     `help:"List the attacks, and make none."`
	Only []string `help:"Make only these attacks." placeholder:"NAME"`
	As   []string `default:"tenant,agent" help:"Who attacks, in turn: tenant (stranger, reader, writer and admin together), agent (agent-reader and agent-writer together), or any of those six alone."`
	// From lets servers tell the attacker from the innocent by address. The gain was not measured. It is off because
	// sharing an address, as behind a load balancer, is the harder case. Set it to judge servers that clients reach
	// directly. No journal entry covers the flag; journal/decisions/abuse.md has the attacks.
	From     net.IP        `help:"Attack from this address of the machine, such as 127.0.0.2. Default: the innocent's, as behind a load balancer." placeholder:"IP"`
	Duration time.Duration `default:"2s" help:"How long each attack lasts."`
	Patience time.Duration `default:"10s" help:"How long an innocent request may take before it has failed."`
	Verbose  bool          `short:"v" help:"Show what each role was answered."`
	Innocent bool          `hidden:"" help:"Be the innocent of the run that started this process."`
}

// A byteSize is a flag's value such as 500MB or 2GiB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	bytes, err := humanize.ParseBytes(string(text))
	*s = byteSize(bytes)
	return err
}

func (c *abuseCommand) Run(ctx context.Context) error {
	if c.Innocent {
		return abuse.ServeInnocent(ctx, os.Stdin, os.Stdout)
	}
	if c.List {
		fmt.Println(strings.Join(abuse.Names(), "\n"))
		return nil
	}
	if c.Link <= 0 || c.Duration <= 0 || c.Servers < 1 {
		return errors.New("--link, --duration and --servers must be above zero")
	}
	flags := targetFlags{URL: c.URL, CA: c.CA, Cluster: c.Cluster, Dir: c.Dir}
	attack := func(cluster *target.Cluster) error { return c.attack(ctx, cluster) }
	if c.Start == "" {
		return flags.use(ctx, attack)
	}
	remove, err := flags.makeDir()
	if err != nil {
		return err
	}
	defer remove()
	field := target.Field{Binary: c.Start, StoreBinary: c.Start, Dir: flags.Dir, Servers: c.Servers, Cores: fieldCores}
	// A build that lacks a setting ignores it in the environment.
	for name, size := range map[string]byteSize{"KEDGE_MEMORY=": c.Memory, "KEDGE_CACHE_LIMIT=": c.CacheLimit} {
		if size > 0 {
			field.Env = append(field.Env, fmt.Sprint(name, size))
		}
	}
	cluster, stop, err := field.Start(ctx)
	if err != nil {
		return err
	}
	defer stop()
	return attack(cluster)
}

func (c *abuseCommand) attack(ctx context.Context, cluster *target.Cluster) (err error) {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	config := abuse.Config{
		Cluster: cluster, Tokens: map[string]string{abuse.Victim: c.VictimToken, abuse.Attacker: c.AttackerToken},
		Only: c.Only, As: c.As, From: c.From, Duration: c.Duration, Patience: c.Patience,
		LinkBytes: int64(c.Link), MemoryBytes: int64(c.Memory), CacheBytes: int64(c.CacheLimit), Innocent: []string{self, "abuse", "--innocent"},
	}
	if c.VictimToken == "" {
		if config.Tokens, err = abuse.MintTokens(cmp.Or(cluster.Secret, c.Secret)); err != nil {
			return fmt.Errorf("give --secret, or --victim-token and --attacker-token: %w", err)
		}
	}
	rounds, missed := 0, 0
	err = abuse.Run(ctx, config, func(r abuse.Result) {
		if rounds == 0 {
			fmt.Printf("With no attack, the loop's p99 is %.0f ms.\n\n%s\n", r.QuietMillis, abuse.Heading)
		}
		rounds++
		missed += min(1, len(r.Misses))
		c.print(r)
	})
	if missed > 0 {
		return errors.Join(err, fmt.Errorf("%d of %d rounds missed a target", missed, rounds))
	}
	return err
}

func (c *abuseCommand) print(r abuse.Result) {
	fmt.Println(r)
	if r.FirstFailure != nil {
		fmt.Printf("    the innocent's first failure: %.200q\n", r.FirstFailure.Error())
	}
	for _, a := range r.Answers {
		if c.Verbose {
			fmt.Printf("    %-12s %s×%d %.160q\n", a.Role, a.Kind, a.Count, a.Sample)
		}
	}
}
