package main

import "kedge.dev/kedge/lab/target"

type certificateCommand struct {
	Dir   string   `arg:"" type:"path" help:"Where to write cert.pem and key.pem."`
	Hosts []string `arg:"" help:"The servers' names or addresses."`
}

func (c *certificateCommand) Run() error {
	_, _, err := target.WriteCertificate(c.Dir, c.Hosts)
	return err
}
