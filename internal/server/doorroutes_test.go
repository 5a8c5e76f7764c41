package server

import (
	"slices"
	"testing"
)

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
