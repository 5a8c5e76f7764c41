// Package keyfile reads keys and certificates as people save and paste them. Start with [Blocks].
//
// Package pem passes over whatever it cannot read, so a key would be dropped with no word.
package keyfile

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"os"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// keyLike matches a line that is part of a key, and no remark: a marker, base64, OpenSSH's form, a JSON Web Key, or what is not text.
var keyLike = regexp.MustCompile(`\p{Pd} ?(BEGIN|END) |^[A-Za-z0-9+/=]{44,}$| AAAA[A-Za-z0-9+/]{40}|"kty"|\x00`)

// Text returns a file in UTF-8, with no byte-order mark.
func Text(data []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // It replaces what it cannot decode.
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil)                    // Files that were joined have one each.
}

// Blocks returns every PEM block of a file, or names the line of one that it cannot read. Remarks may stand between them.
func Blocks(data []byte) (blocks []*pem.Block, _ error) {
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n", "----------BEGIN ", "-----\n-----BEGIN ").Replace(string(Text(data)))
	var open []string
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		line = strings.TrimSpace(line)
		switch {
		case open != nil && strings.HasPrefix(line, "-----"):
			block, _ := pem.Decode([]byte(strings.Join(append(open, line), "\n")))
			if block == nil {
				return nil, fmt.Errorf("line %d: the PEM block that begins here is damaged or cut short", i+1-len(open))
			}
			blocks = append(blocks, block)
			open = nil
		case open != nil, strings.HasPrefix(line, "-----BEGIN "):
			open = append(open, line)
		case keyLike.MatchString(line) && !strings.HasPrefix(line, "#"):
			return nil, fmt.Errorf("line %d: this looks like a key, but is not in PEM, between lines -----BEGIN and -----END", i+1)
		}
	}
	if open != nil {
		return nil, fmt.Errorf("line %d: the PEM block that begins here has no -----END on a line of its own", len(lines)+1-len(open))
	}
	return blocks, nil
}

// Read returns the [Blocks] of a file as plain PEM.
func Read(path string) (plain []byte, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	blocks, err := Blocks(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, block := range blocks {
		plain = append(plain, pem.EncodeToMemory(block)...)
	}
	return plain, nil
}
