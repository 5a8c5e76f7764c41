package main

import "kedge.dev/kedge/lab/certificate"

type certificateCommand struct {
	Dir   string   `arg:"" type:"path" help:"Where to write cert.pem and key.pem."`
	Hosts []string `arg:"" help:"The servers' names or addresses."`
}

func (c *certificateCommand) Run() error {
	_, _, err := certificate.Write(c.Dir, c.Hosts)
	return err
}
