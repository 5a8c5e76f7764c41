package main

import "kedge.dev/kedge/lab/report"

type mergeCommand struct {
	Files []string `arg:"" type:"existingfile" help:"The JSON results of the shards of one run."`
	JSON  string   `type:"path" help:"Write the merged result to this file." placeholder:"FILE"`
}

func (c *mergeCommand) Run() error {
	shards, err := report.ReadFiles(c.Files)
	if err != nil {
		return err
	}
	for _, shard := range shards[1:] {
		if err := shards[0].Merge(shard); err != nil {
			return err
		}
	}
	settings, _ := shards[0].Settings.(map[string]any)
	if load, _ := settings["load"].(map[string]any); load["rate"] != nil {
		return publishRate(shards[0], c.JSON)
	}
	return publish(shards[:1], c.JSON)
}
