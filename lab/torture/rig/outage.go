package rig

import (
	"errors"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/torture/history"
)

const (
	// dataLead is how long indexes can still be read after all else has gone silent.
	dataLead = 500 * time.Millisecond
	// stopDelay lets a stop signal reach every thread.
	stopDelay = 50 * time.Millisecond
)

// outageOf cuts every server off in one way, for the length of a pause.
func outageOf(kind control.Kind) func(*strike) error {
	return func(k *strike) error {
		k.storage.Lock()
		defer k.storage.Unlock()
		return k.disturb(nil, history.CutOff, k.long, control.Fault{Kind: kind})
	}
}

// freezeStore stops the store's process, so that transfers stall halfway.
func freezeStore(k *strike) error {
	k.storage.Lock()
	defer k.storage.Unlock()
	return k.during(nil, history.CutOff, k.long-stopDelay,
		func() error { k.store.signal(syscall.SIGSTOP); time.Sleep(stopDelay); return nil },
		func() error { k.store.signal(syscall.SIGCONT); return nil })
}

// hangInMidRequest catches many requests after their read of the index, which chance alone seldom does.
func hangInMidRequest(k *strike) error {
	k.storage.Lock()
	defer k.storage.Unlock()
	var data, all control.FaultID
	inject := func() (err error) {
		if data, err = k.control.AddFault(k.lasting, control.Fault{Kind: control.Hang, Key: "/data/"}); err != nil {
			return err
		}
		sleep(k.run, dataLead)
		all, err = k.control.AddFault(k.lasting, control.Fault{Kind: control.Hang})
		return err
	}
	return k.during(nil, history.CutOff, k.long-dataLead, inject, func() error {
		return errors.Join(k.control.RemoveFault(k.lasting, all), k.control.RemoveFault(k.lasting, data))
	})
}
