package api

import (
	"encoding/json"
	"net/url"
	"reflect"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
)

// FuzzSettings requires that whatever is accepted can be sent back unchanged.
func FuzzSettings(f *testing.F) {
	f.Add(`{"default_branch": "trunk", "protections": [{"pattern": "release/*", "writers": ["ann"]}]}`)
	f.Add(`{"expiries": [{"prefix": "agent/*", "seconds": 60}], "max_push_bytes": 1}`)
	accept := func(patch []byte) (string, error) {
		next, err := settingsOf(wal.Settings{}).patched(patch)
		if err != nil {
			return "", err
		}
		logged, err := next.check()
		shown, _ := json.Marshal(settingsOf(logged))
		return string(shown), err
	}
	f.Fuzz(func(t *testing.T, patch string) {
		if shown, err := accept([]byte(patch)); err == nil {
			if again, err := accept([]byte(shown)); err != nil || again != shown {
				t.Fatalf("%s became %s: %v", shown, again, err)
			}
		}
	})
}

func FuzzBodies(f *testing.F) {
	f.Add(`{"branch": "main", "old": null, "files": [{"path": "a", "content_base64": "AA=="}]}`)
	f.Add(`{"url": "https://example.com/hook", "ref": "main"}`)
	f.Fuzz(func(_ *testing.T, text string) {
		for _, body := range bodies {
			v := reflect.New(reflect.TypeOf(body)).Interface()
			if hook, ok := v.(*NewHook); parse([]byte(text), v) == nil && ok {
				hook.check()
			}
		}
	})
}

func FuzzCursor(f *testing.F) {
	f.Add(`"quoted"`)
	f.Add("refs/heads/\xff")
	f.Fuzz(func(t *testing.T, name string) {
		var cursor string
		sent, _ := json.Marshal(cursorOf(name))
		json.Unmarshal(sent, &cursor)
		if got := (&exchange{query: url.Values{"after": {cursor}}}).after(); got != name {
			t.Fatalf("%q came back as %q", name, got)
		}
	})
}
