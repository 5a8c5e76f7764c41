package main

import (
	"errors"
	"os"
	"time"

	"kedge.dev/kedge/lab/phases"
)

type phasesCommand struct {
	Logs  []string  `arg:"" help:"Access logs: one for each server, or for each machine."`
	Path  string    `help:"Count only requests whose path begins so, as in /lab/mono." placeholder:"PREFIX"`
	From  time.Time `help:"Count only requests that ended from this time, in RFC 3339."`
	Until time.Time `help:"And not after this one."`
}

func (c *phasesCommand) Run() error {
	summary := phases.Summary{Selection: phases.Selection{PathPrefix: c.Path, From: c.From, Until: c.Until}}
	for _, name := range c.Logs {
		log, err := os.Open(name)
		if err != nil {
			return err
		}
		if err := errors.Join(summary.Read(name, log), log.Close()); err != nil {
			return err
		}
	}
	summary.Print(os.Stdout)
	return nil
}
