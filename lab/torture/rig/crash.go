package rig

import (
	"os"
	"strings"
	"syscall"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// usualGossip is how a server runs unless its last restart was given other flags.
var usualGossip = []string{"--gossip-loss=0.01"}

// restart stops a server, lets whileDown at its cache, and starts it with the flags.
func (k *strike) restart(s *server, signal syscall.Signal, down time.Duration, whileDown func() error, flags ...string) error {
	if flags == nil {
		flags = usualGossip
	} else {
		k.note = strings.Join(flags, " ")
	}
	return k.during(s, history.Impaired, down,
		func() error { s.stop(signal); return whileDown() },
		func() error { return s.start(k.lasting, flags...) })
}

func kill(k *strike, s *server) error { return k.restart(s, syscall.SIGKILL, k.brief(), nothing) }

func pause(k *strike, s *server) error { return k.pauseFor(s, k.long) }

// stutter pauses a server for about as long as its peers wait for it.
func stutter(k *strike, s *server) error { return k.pauseFor(s, k.brief()/4) }

func (k *strike) pauseFor(s *server, d time.Duration) error {
	return k.during(s, history.Impaired, d,
		func() error { s.signal(syscall.SIGSTOP); return nil },
		func() error { s.signal(syscall.SIGCONT); return nil })
}

// restartWith gives a server one of the sets of flags until its next restart.
func restartWith(choices ...string) func(*strike, *server) error {
	return func(k *strike, s *server) error {
		return k.restart(s, syscall.SIGKILL, 0, nothing, strings.Fields(oneOf(k, choices...))...)
	}
}

// rollingRestart drains and restarts every server in turn.
func rollingRestart(flags ...string) func(*strike) error {
	return func(k *strike) error {
		k.drains = true
		for _, s := range k.servers {
			err := k.hold(s, func(k *strike, s *server) error { return k.restart(s, syscall.SIGTERM, 0, nothing, flags...) })
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// loseEveryServer leaves nothing but the bucket.
func loseEveryServer(k *strike) error {
	for _, s := range k.servers {
		s.busy.Lock()
		defer s.busy.Unlock()
	}
	lose := func(s *server) error { s.stop(syscall.SIGKILL); return os.RemoveAll(s.cache) }
	start := func(s *server) error { return s.start(k.lasting, usualGossip...) }
	return k.during(nil, history.Impaired, 0,
		func() error { return each(k.servers, lose) },
		func() error { return each(k.servers, start) })
}
