package main

import (
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/auth"
)

// tokenCommand mints a token offline, from the secret alone.
type tokenCommand struct {
	Secret    string        `required:"" help:"The cluster's secret. Of a comma-separated list, the first signs."`
	Subject   string        `default:"operator" help:"Who holds the token, as the log will show it."`
	Repo      []string      `default:"*" placeholder:"PATTERN" help:"A repository (acme/web), or a prefix and a star (acme/*). May be repeated. Default: all."`
	Access    auth.Access   `default:"write" help:"One of read, write and admin."`
	RefPrefix []string      `placeholder:"PREFIX" help:"Allow writes only to refs with this prefix, such as refs/heads/agent/42/. May be repeated."`
	View      string        `placeholder:"PREFIX" help:"List only the default branch and the branches with this prefix."`
	TTL       time.Duration `default:"1h" help:"How long the token lasts."`
}

func (*tokenCommand) Help() string {
	return `Example, for an agent that may push its own branches for an hour:

    kedge token --subject agent-42 --repo acme/web --ref-prefix refs/heads/agent/42/ --view agent/42/`
}

func (c *tokenCommand) Run() error {
	if c.TTL <= 0 {
		return errors.New("--ttl must be positive")
	}
	keys, err := auth.ParseKeys(c.Secret)
	if err != nil {
		return err
	}
	token, err := keys.Mint(auth.Grant{
		Subject:     c.Subject,
		Repos:       c.Repo,
		Access:      c.Access,
		RefPrefixes: c.RefPrefix,
		View:        c.View,
		Expires:     time.Now().Add(c.TTL),
	})
	if err != nil {
		return err
	}
	_, err = fmt.Println(token)
	return err
}
