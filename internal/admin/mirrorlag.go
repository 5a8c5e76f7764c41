package admin

import (
	"cmp"
	"time"
)

// Behind returns the age of the oldest change that the target may lack, those of refs that are left alone aside.
func (m *Mirror) Behind() time.Duration { return time.Since(m.caughtUp) }

// noteWaiting returns the earliest time since which a change that this pass has copied can have waited.
func (m *Mirror) noteWaiting() time.Time {
	earliest, still := m.caughtUp, make(map[string]time.Time)
	for name, since := range m.waiting {
		if m.leftAlone[name] == "" && since.Before(earliest) {
			earliest = since
		}
	}
	for name := range m.leftAlone {
		still[name] = cmp.Or(m.waiting[name], m.caughtUp)
	}
	m.waiting = still
	return earliest
}
