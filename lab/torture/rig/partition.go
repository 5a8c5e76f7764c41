package rig

import (
	"fmt"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// partition stops flows between servers. It excuses nothing, since any server
// may act without peers. Gossip still passes, so peers keep trying.
func (k *strike) partition(victim *server, d time.Duration, stops func(flow) bool) error {
	c := &cut{stops: stops, reset: k.random.IntN(3) == 0}
	var heal func()
	return k.during(victim, history.Harmless, d,
		func() error { heal = k.network.add(c); return nil },
		func() error {
			heal()
			k.note += fmt.Sprintf("reset=%v struck=%d", c.reset, c.struck.Load())
			return nil
		})
}

func isolate(k *strike, s *server) error {
	return k.partition(s, k.briefOrLong(), func(f flow) bool { return f.caller == s.name || f.callee == s.name })
}

// mute lets a server be called, but not call.
func mute(k *strike, s *server) error {
	return k.partition(s, k.briefOrLong(), func(f flow) bool { return f.caller == s.name })
}

// deafen lets a server call, but not be called.
func deafen(k *strike, s *server) error {
	return k.partition(s, k.briefOrLong(), func(f flow) bool { return f.callee == s.name && !f.reply })
}

// loseAnswers lets a server act on calls but not say so, which makes its
// callers send the same pushes elsewhere.
func loseAnswers(k *strike, s *server) error {
	return k.partition(s, k.brief(), func(f flow) bool { return f.callee == s.name && f.reply })
}

func split(k *strike) error {
	left := map[string]bool{}
	for _, s := range k.servers {
		left[s.name] = k.random.IntN(2) == 0
	}
	return k.partition(nil, k.briefOrLong(), func(f flow) bool { return left[f.caller] != left[f.callee] })
}

func isolateAll(k *strike) error {
	return k.partition(nil, k.briefOrLong(), func(flow) bool { return true })
}
