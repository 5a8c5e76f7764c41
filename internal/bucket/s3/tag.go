package s3

import (
	"strings"

	"kedge.dev/kedge/internal/bucket"
)

const (
	tagName   = "write"
	tagHeader = "X-Amz-Meta-Write"
)

// parseTag takes what is not a [crypto/rand.Text] for no tag. The store has altered it, so it would never be the one that was written.
func parseTag(value string) bucket.Tag {
	const minChars, alphabet = 26, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	if len(value) < minChars || strings.Trim(value, alphabet) != "" {
		return ""
	}
	return bucket.Tag(value)
}

func metadataOf(tag bucket.Tag) map[string]string { return map[string]string{tagName: string(tag)} }
