package main

import (
	"os"

	"kedge.dev/kedge/lab/report"
)

type plotCommand struct {
	Chart string   `arg:"" enum:"load,servers,timeline,soak" help:"load: the loop's latency against the rate of pushes. servers: latency and reads against the number of servers. timeline: one run's latency. soak: what grows during one run."`
	Files []string `arg:"" type:"existingfile" help:"JSON results. Those with the same label make one line."`
	Out   string   `required:"" type:"path" help:"The SVG file to write." placeholder:"FILE"`
}

func (c *plotCommand) Run() error {
	results, err := report.ReadFiles(c.Files)
	if err != nil {
		return err
	}
	var charts []report.Chart
	switch c.Chart {
	case "load":
		charts = report.AgainstLoad(results)
	case "servers":
		charts = report.AgainstServers(results)
	case "timeline":
		charts = report.LatencyOverTime(results[0])
	case "soak":
		charts = report.GrowthOverTime(results[0])
	}
	return os.WriteFile(c.Out, report.SVG(charts), 0o644)
}
