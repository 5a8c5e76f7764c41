package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"

	"kedge.dev/kedge/internal/server/api"
)

// An LFS object that either side refuses holds back the refs that would bring its pointer, and no others.

// refusalByLFS matches what Git LFS says of one.
var refusalByLFS = regexp.MustCompile(`\[[0-9a-f]{64}\] .*\[4\d\d\]|HTTP (413|422)`)

var errNotServed = errors.New("does not serve it")

func refusesAnObject(err error) bool {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return slices.Contains([]int{http.StatusForbidden, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, refusal.Refusal().Status)
	}
	return errors.Is(err, errNotServed) || errors.Is(err, errTransferRefused) || (err != nil && refusalByLFS.MatchString(err.Error()))
}

// sendLFS leaves in objects only those that the target has taken. A cut-over fails for any other.
func (m *Mirror) sendLFS(ctx context.Context, objects pointers) error {
	switch err := m.to.sendLFS(ctx, objects); {
	case errors.Is(err, errNoLFS):
		clear(objects)
		return nil
	case m.finishing || !refusesAnObject(err):
		return err
	}
	for oid, size := range objects {
		if err := m.to.sendLFS(ctx, pointers{oid: size}); refusesAnObject(err) {
			m.refusedLFS[oid] = err.Error()
			delete(objects, oid)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkLFSTaken fails as a refused push would, if some refs need an object that was refused.
func (m *Mirror) checkLFSTaken(ctx context.Context, refs plan) error {
	if len(m.refusedLFS) == 0 {
		return nil
	}
	needed, err := m.addedPointers(ctx, refs)
	for _, oid := range slices.Sorted(maps.Keys(needed)) {
		if reason, refused := m.refusedLFS[oid]; refused {
			m.awaitedLFS[oid] = needed[oid]
			err = cmp.Or(err, fmt.Errorf("%w: %s", errRefused, reason))
		}
	}
	return err
}

// noteUnserved counts some objects as refused, if the source would not say whether it has them. A cut-over fails for those.
func (m *Mirror) noteUnserved(objects pointers, answer error) error {
	if answer == nil || len(objects) == 0 {
		return nil
	}
	reason := fmt.Sprintf("%s refuses requests for LFS objects (%s); let them through, or set external_lfs if it has no LFS server",
		m.from.shown, refusedMethod.FindString(answer.Error()))
	if m.finishing {
		return errors.New(reason)
	}
	for oid := range objects {
		m.refusedLFS[oid] = reason
	}
	return nil
}

// explainLacking sets the refused objects apart from the missing ones. It gives the reasons that no ref's refusal has given.
func (m *Mirror) explainLacking() (missing, refusals []string) {
	byReason := make(map[string]int)
	for _, oid := range slices.Sorted(maps.Keys(m.lacking.except(m.awaitedLFS))) {
		if reason, refused := m.refusedLFS[oid]; refused {
			byReason[reason]++
		} else {
			missing = append(missing, oid)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		refusals = append(refusals, fmt.Sprintf("%d LFS objects were not copied: %s", byReason[reason], reason))
	}
	return missing, refusals
}
