package main

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// forTerminal escapes the control characters of a message, which can quote what any writer has chosen, such as a ref's name.
func forTerminal(text string) string {
	var safe strings.Builder
	for text != "" {
		r, size := utf8.DecodeRuneInString(text)
		if size == 1 {
			r = rune(text[0]) // A terminal may take a stray byte for Latin-1.
		}
		char := text[:size]
		if r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control) {
			char = strings.Trim(strconv.QuoteToASCII(char), `"`)
		}
		safe.WriteString(char)
		text = text[size:]
	}
	return safe.String()
}

// A shownError is an error as a terminal may be given it.
type shownError struct{ error }

func (e shownError) Error() string { return forTerminal(e.error.Error()) }
func (e shownError) Unwrap() error { return e.error }
