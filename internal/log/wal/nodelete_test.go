package wal

import "testing"

func TestNoForceBringsNoDeleteFromFormat9(t *testing.T) {
	for _, test := range []struct {
		format    Format
		mayDelete bool
		want      Code
	}{{Format8, false, Accepted}, {Format9, false, ProtectedFromDelete}, {Format9, true, Accepted}} {
		s := newStory(t)
		s.log(pushOf(set(main, none, valueA), set(topic, none, valueA)), Accepted)
		// Without MayDelete, these are settings that the last release could have stored.
		s.log(Entry{Configure: &Configure{Settings: Settings{Protections: []Protection{{Pattern: topic, NoForce: true, MayDelete: test.mayDelete}}}}}, Accepted)
		deletion := pushOf(set(topic, valueA, none))
		deletion.Format = test.format
		if isOverlooked := s.Settings.FirstOverlooked(deletion.Push, "", test.format) == 0; isOverlooked != (test.format == Format8) {
			t.Errorf("in format %d, its receiver must refuse it: %v", test.format, isOverlooked)
		}
		s.log(deletion, test.want)
	}
}
