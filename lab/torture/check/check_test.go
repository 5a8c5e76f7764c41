package check

import (
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

func at(seconds float64) history.Time { return history.Time((1000 + seconds) * float64(time.Second)) }

// push takes updates such as "f/a:A>B".
func push(start, end float64, outcome history.Outcome, updates ...string) *history.Event {
	e := &history.Event{Kind: history.Push, Start: at(start), End: at(end), Server: "s", Outcome: outcome}
	for _, u := range updates {
		ref, values, _ := strings.Cut(u, ":")
		from, to, _ := strings.Cut(values, ">")
		e.Updates = append(e.Updates, history.Update{Ref: "refs/heads/" + ref, Old: from, New: to})
	}
	return e
}

// list takes refs such as "f/a=A", in order.
func list(start, end float64, refs ...string) *history.Event {
	e := &history.Event{Kind: history.List, Start: at(start), End: at(end), Server: "s", Outcome: ok, Prefixes: []string{"refs/"}}
	for _, r := range refs {
		name, value, _ := strings.Cut(r, "=")
		e.Refs = append(e.Refs, history.Ref{Name: "refs/heads/" + name, Value: value})
	}
	return e
}

func fetch(start, end float64, outcome history.Outcome, want string, seen float64) *history.Event {
	return &history.Event{Kind: history.Fetch, Start: at(start), End: at(end), Server: "s", Outcome: outcome, Want: want, Seen: at(seen)}
}

// slowly is a fetch whose client stopped reading for a while.
func slowly(start, resumed, end float64, outcome history.Outcome) *history.Event {
	e := fetch(start, end, outcome, "A", start)
	e.Resumed = at(resumed)
	return e
}

func fault(start, end float64, effect history.Effect, server string) *history.Event {
	return &history.Event{Kind: history.Fault, Start: at(start), Active: at(start), Healing: at(end), End: at(end), Effect: effect, Server: server}
}

// restore goes back to a backup, in the second after start.
func restore(backup, start float64) *history.Event {
	e := fault(start, start+1, history.Impaired, "")
	e.Backup = &history.Span{Start: at(backup), End: at(backup)}
	return e
}

func saying(e *history.Event, message string) *history.Event {
	e.Message = message
	return e
}

const (
	ok       = history.OK
	conflict = history.Conflict
	refused  = history.Refused
	unknown  = history.Unknown
)

type events = []*history.Event

func TestRules(t *testing.T) {
	// Every story starts after a push that made f/a = A.
	stories := map[string]struct {
		events events
		broken []Rule
	}{
		"racing pushes with one winner": {events{push(2, 4, ok, "f/a:A>B"), push(2, 4, conflict, "f/a:A>C"), list(3, 5, "f/a=A"), list(5, 6, "f/a=B")}, nil},
		"unknown push lands much later": {events{push(2, 3, unknown, "f/a:A>B"), list(4, 5, "f/a=A"), list(50, 51, "f/a=B"), fault(2, 3, history.Impaired, "s")}, nil},
		"unknown push never lands":      {events{push(2, 3, unknown, "f/a:A>B"), push(4, 5, ok, "f/a:A>C"), fault(2, 3, history.Impaired, "s")}, nil},
		"objects go after retention":    {events{fetch(40, 41, history.Missing, "A", 0)}, nil},
		"refusal without storage":       {events{fault(2, 30, history.CutOff, ""), push(3, 17, refused, "f/a:A>B")}, nil},
		"waiting out a pause":           {events{fault(2, 22, history.Impaired, "s"), push(3, 23, ok, "f/a:A>B")}, nil},
		"client that dawdles":           {events{slowly(2, 22, 23, ok)}, nil},

		"unknown push beats an earlier one": {events{push(2, 4, unknown, "f/a:A>B"), push(3, 5, ok, "f/a:A>C"), push(3, 6, ok, "f/a:C>A"), list(7, 8, "f/a=B"), fault(2, 4, history.Impaired, "s")}, nil},
		"unknown push outlasts another ref": {events{push(2, 3, unknown, "f/a:A>B"), push(4, 5, ok, "f/b:>C"), list(6, 7, "f/a=A", "f/b=C"), list(8, 9, "f/a=B", "f/b=C"), fault(2, 3, history.Impaired, "s")}, nil},
		"told that the outcome is unknown":  {events{fault(3, 30, history.CutOff, ""), saying(push(2, 17, unknown, "f/a:A>B"), "the outcome is unknown")}, nil},
		"restored and continued":            {events{push(3, 4, ok, "f/a:A>B"), restore(2, 5), list(7, 8, "f/a=A"), fetch(7, 8, history.Missing, "B", 3), push(9, 10, ok, "f/a:A>C")}, nil},
		"push during a restore is lost":     {events{push(4, 7, ok, "f/a:A>B"), restore(2, 5), list(8, 9, "f/a=A")}, nil},
		"push during a restore is kept":     {events{push(4, 7, conflict, "f/a:A>B"), restore(2, 5), list(8, 9, "f/a=B")}, nil},

		"unknown push lands after A-C-A":      {events{push(2, 3, unknown, "f/a:A>B"), push(4, 5, ok, "f/a:A>C"), push(6, 7, ok, "f/a:C>A"), list(8, 9, "f/a=B"), fault(2, 3, history.Impaired, "s")}, []Rule{Linearizable}},
		"unknown push lands after its repeat": {events{push(2, 3, unknown, "f/b:>B"), push(4, 5, ok, "f/b:>B"), push(6, 7, ok, "f/b:B>"), list(8, 9, "f/a=A", "f/b=B"), fault(2, 3, history.Impaired, "s")}, []Rule{Linearizable}},
		"abandoned value listed":              {events{push(3, 4, ok, "f/a:A>B"), restore(2, 5), list(7, 8, "f/a=B")}, []Rule{Linearizable, NoGhost}},
		"abandoned commit served":             {events{push(3, 4, ok, "f/a:A>B"), restore(2, 5), fetch(7, 8, ok, "B", 3)}, []Rule{NoGhost}},
		"push after a restore lost":           {events{restore(2, 5), push(7, 8, ok, "f/b:>B"), list(9, 10, "f/a=A")}, []Rule{Linearizable}},
		"lost before a restore":               {events{push(3, 3.5, ok, "f/b:>B"), list(4, 4.5, "f/a=A"), restore(2, 5)}, []Rule{Linearizable}},
		"script's promise broken":             {events{{Kind: history.Call, Start: at(2), End: at(3), Promise: history.Deepens, Outcome: conflict}}, []Rule{"deepens"}},
		"failure in a brief outage":           {events{fault(2, 7, history.CutOff, ""), push(3, 4, refused, "f/a:A>B")}, []Rule{BriefOutage}},
		"waiting since before an outage":      {events{fault(3, 30, history.CutOff, ""), push(2, 19, refused, "f/a:A>B")}, []Rule{PromptRefusal}},
		"broken off in an outage":             {events{fault(3, 30, history.CutOff, ""), saying(push(2, 9, unknown, "f/a:A>B"), "EOF")}, []Rule{PromptRefusal}},
		"acknowledged push lost":              {events{push(2, 3, ok, "f/b:>B"), list(4, 5, "f/a=A")}, []Rule{Linearizable}},
		"stale read":                          {events{push(2, 3, ok, "f/a:A>B"), list(4, 5, "f/a=A")}, []Rule{Linearizable, OneOrder}},
		"stale not found":                     {events{list(2, 3)}, []Rule{Linearizable}},
		"read goes back":                      {events{push(2, 9, ok, "f/a:A>B"), list(3, 4, "f/a=B"), list(5, 6, "f/a=A")}, []Rule{Linearizable, OneOrder}},
		"two winners":                         {events{push(2, 4, ok, "f/a:A>B"), push(2, 4, ok, "f/a:A>C")}, []Rule{Linearizable, OneOrder}},
		"half a push":                         {events{push(2, 5, ok, "f/a:A>B", "f/b:>C"), list(3, 4, "f/a=B")}, []Rule{Linearizable}},
		"refused for a right value":           {events{push(2, 3, conflict, "f/a:A>B")}, []Rule{Linearizable}},
		"refused push seen":                   {events{push(2, 3, conflict, "f/a:X>B"), list(4, 5, "f/a=B")}, []Rule{Linearizable, NoGhost}},
		"refused push served":                 {events{push(2, 3, conflict, "f/a:X>B"), fetch(4, 5, ok, "B", 0)}, []Rule{NoGhost}},
		"ref from nowhere":                    {events{list(2, 3, "f/a=A", "g/a=A")}, []Rule{NoGhost}},
		"applied twice across A-B-A":          {events{push(2, 9, ok, "f/a:A>B"), push(3, 4, ok, "f/a:B>A"), list(10, 11, "f/a=B")}, []Rule{Linearizable, OneOrder}},
		"unknown push applied twice":          {events{push(2, 3, unknown, "f/b:>B"), push(4, 5, ok, "f/b:B>"), push(6, 7, ok, "f/b:B>"), fault(2, 3, history.Impaired, "s")}, []Rule{Linearizable, OneOrder}},
		"listing of two positions":            {events{push(3, 4, ok, "f/a:A>B"), push(5, 6, ok, "g/a:>C"), list(2, 7, "f/a=A", "g/a=C")}, []Rule{OneOrder}},
		"listed objects missing":              {events{fetch(2, 3, history.Missing, "A", 0)}, []Rule{Whole}},
		"own objects missing":                 {events{push(2, 3, history.Missing, "f/a:A>B")}, []Rule{Whole}},
		"incomplete pack":                     {events{fetch(2, 3, history.Wrong, "A", 0)}, []Rule{WellFormed}},
		"listing without storage":             {events{fault(2, 9, history.CutOff, ""), list(3, 4, "f/a=A")}, []Rule{Confirmed}},
		"failure for another's fault":         {events{fault(2, 9, history.Impaired, "other"), push(3, 4, refused, "f/a:A>B")}, []Rule{Available}},
		"failure in a partition":              {events{fault(2, 9, history.Harmless, "s"), push(3, 4, unknown, "f/a:A>B")}, []Rule{Available}},
		"service does not resume":             {events{fault(2, 9, history.CutOff, ""), push(15, 16, refused, "f/a:A>B")}, []Rule{Available}},
		"starved push":                        {events{push(2, 18, ok, "f/a:A>B")}, []Rule{NoStarvation}},
		"starved after dawdling":              {events{slowly(2, 22, 38, ok)}, []Rule{NoStarvation}},
		"cut off while dawdling":              {events{slowly(2, 22, 23, unknown)}, []Rule{Available}},
		"no storage after dawdling":           {events{fault(9, 50, history.CutOff, "s"), slowly(2, 22, 38, refused)}, []Rule{PromptRefusal}},
		"push hangs after its fault":          {events{fault(2, 4, history.Impaired, "s"), push(3, 63, unknown, "f/a:A>B")}, []Rule{NoStarvation}},
		"slow refusal without storage":        {events{fault(2, 30, history.CutOff, "s"), push(3, 19, refused, "f/a:A>B")}, []Rule{PromptRefusal}},
		"no message without storage":          {events{fault(2, 30, history.CutOff, ""), push(3, 4, unknown, "f/a:A>B")}, []Rule{PromptRefusal}},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			checkBroken(t, Run(append(story.events, push(0, 1, ok, "f/a:>A")), Options{Retain: 30 * time.Second}), story.broken)
		})
	}
}

func TestClockErrorForgivesOnlyWhatItMust(t *testing.T) {
	for clockError, legal := range map[time.Duration]bool{900 * time.Millisecond: false, 1100 * time.Millisecond: true} {
		report := Run(events{push(0, 1, ok, "f/a:>A"), list(2, 3)}, Options{ClockError: clockError})
		if (report.Err() == nil) != legal {
			t.Errorf("with clocks %v apart:\n%v", clockError, report)
		}
	}
}

func TestHistoryWithoutAPushProvesNothing(t *testing.T) {
	if Run(events{list(0, 1)}, Options{}).Err() == nil {
		t.Error("it passed")
	}
}
