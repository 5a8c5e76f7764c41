package server

import (
	"slices"
	"strings"
	"testing"
)

// moreDoorRows are second requests for a route, which take another way through the server.
var moreDoorRows = map[string]doorRow{
	"POST /{owner}/{name}.git/git-receive-pack for main": {
		effect: pushes, target: "/{repo}.git/~/git-receive-pack", body: (*scene).landBody, said: func(s *scene) int { return strings.Index(s.landBody(), "PACK") },
		headers: []string{"Content-Type: application/x-git-receive-pack-request"},
	},
}

func TestEveryRouteHasARowAtTheDoor(t *testing.T) {
	for _, route := range Routes() {
		if _, ok := doorRows[route]; !ok {
			t.Errorf("%s has no row in doorRows", route)
		}
	}
	for route := range doorRows {
		if !slices.Contains(Routes(), route) {
			t.Errorf("doorRows has %s, which is no route", route)
		}
	}
}
