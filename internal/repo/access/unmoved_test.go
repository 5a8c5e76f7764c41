package access

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// No ref shows that such a push has applied, so only its receipt can stop a copy.
func TestPushThatMovesNoRefAppliesOnce(t *testing.T) {
	objects := compose.Pack{Hash: hashtest.Hash}
	id, err := objects.Add(git.TypeBlob, []byte("1"))
	if err != nil {
		t.Fatal(err)
	}
	for _, u := range []wal.Update{{Name: "refs/tags/absent"}, {Name: "refs/tags/v1", Old: id, New: id}} {
		for _, when := range []string{"before it arrives", "while it is read"} {
			t.Run(fmt.Sprint(u.Name, " is forgotten ", when), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					r := openReplica(t)
					send := func(request push.Request) (wal.Position, error) {
						grant := &auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Admin}
						return (&Caller{Grant: grant, door: door{gate: new(Gate), replica: r}}).Push(t.Context(), request)
					}
					labelled := func(label string, listed wal.Position) push.Request {
						return push.Request{Updates: []wal.Update{u}, Identity: wal.LabelledRequest("ann", label, listed, u)}
					}
					listed, err := send(push.Request{Updates: []wal.Update{{Name: "refs/tags/v1", New: id}}, Pack: bytes.NewReader(objects.Bytes())})
					if err != nil {
						t.Fatal(err)
					}
					late := labelled("one", listed)
					sendFirst := func() {
						if _, err := send(labelled("one", listed)); err != nil {
							t.Error(err)
						}
						forgetLabels(t, r)
					}
					if when == "before it arrives" {
						sendFirst()
					} else {
						late.Pack = io.MultiReader(heldUp(sendFirst), bytes.NewReader(objects.Bytes()))
					}
					if at, err := send(late); !errors.Is(err, replica.ErrUnknown) {
						t.Errorf("the late copy got position %d, %v; want an unknown outcome", at, err)
					}

					s, err := r.Confirm(t.Context())
					if err != nil {
						t.Fatal(err)
					}
					defer s.Release()
					if s.Changed != listed+1 {
						t.Errorf("the last event is at %d, but the first copy's is at %d", s.Changed, listed+1)
					}
					if _, err := send(labelled("two", s.Position)); err != nil {
						t.Errorf("the same push, from a new listing: %v", err)
					}
				})
			})
		}
	}
}
