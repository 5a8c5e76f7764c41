package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"

	"kedge.dev/kedge/internal/server/api"
)

// An LFS object that the target refuses holds back the refs that would bring its pointer, and no others.

// refusalByLFS matches what Git LFS says of one.
var refusalByLFS = regexp.MustCompile(`\[[0-9a-f]{64}\] .*\[4\d\d\]|from HTTP (413|422)`)

func refusesAnObject(err error) bool {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return slices.Contains([]int{http.StatusForbidden, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}, refusal.Refusal().Status)
	}
	return err != nil && refusalByLFS.MatchString(err.Error())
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

// checkLFSTaken fails as a refused push would, if some refs need an object that the target has refused.
func (m *Mirror) checkLFSTaken(ctx context.Context, refs plan) error {
	if len(m.refusedLFS) == 0 {
		return nil
	}
	needed, err := m.addedPointers(ctx, refs)
	for _, oid := range slices.Sorted(maps.Keys(needed)) {
		if reason, refused := m.refusedLFS[oid]; refused {
			return fmt.Errorf("%w: %s", errRefused, reason)
		}
	}
	return err
}
