package admin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"kedge.dev/kedge/internal/server/api"
)

// ParseSettings reads arguments of the form NAME=VALUE. It infers a value's type
// from the suffix of its name, and leaves the checking to the server.
func ParseSettings(arguments []string) (map[string]any, error) {
	changes := make(map[string]any)
	for _, argument := range arguments {
		name, text, ok := strings.Cut(argument, "=")
		name = strings.ReplaceAll(name, "-", "_")
		switch {
		case !ok:
			return nil, fmt.Errorf("%q is not of the form NAME=VALUE, such as public_read=true", argument)
		case strings.HasSuffix(name, "_bytes"):
			size, err := humanize.ParseBytes(text)
			if err != nil {
				return nil, fmt.Errorf("%s must be a size such as 500MiB", name)
			}
			changes[name] = size
		case strings.HasSuffix(name, "_branch"):
			changes[name] = text
		case json.Valid([]byte(text)):
			changes[name] = json.RawMessage(text)
		case strings.ContainsAny(text, "[{"):
			return nil, fmt.Errorf("%s is not valid JSON: %w", name, json.Unmarshal([]byte(text), new(any)))
		default:
			changes[name] = text
		}
	}
	return changes, nil
}

// NewSettings is [ParseSettings] for a new repository. It returns nil if there
// are no arguments, since to give settings at all needs admin access.
func NewSettings(arguments []string) (settings *api.Settings, err error) {
	changes, err := ParseSettings(arguments)
	if err != nil || len(changes) == 0 {
		return settings, err
	}
	text, err := json.Marshal(changes)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&settings); err != nil {
		return nil, fmt.Errorf("bad settings: %w", err)
	}
	return settings, nil
}
