package admin

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"strings"
)

// cookiesFor returns those that a file in curl's format has for a host, without their expiry.
func cookiesFor(host, path string) (cookies []string) {
	text, _ := os.ReadFile(path) // Git too goes on without it.
	for line := range strings.Lines(string(text)) {
		fields := strings.Split(strings.TrimSpace(strings.TrimPrefix(line, "#HttpOnly_")), "\t")
		if len(fields) == 7 && strings.HasSuffix(strings.ToLower("."+host), strings.ToLower("."+strings.TrimPrefix(fields[0], "."))) {
			cookies = append(cookies, fields[5]+"="+fields[6])
		}
	}
	return cookies
}

// holderOf returns the names in a PEM file's first certificate, which a renewal does not change.
func holderOf(path string) []string {
	rest, _ := os.ReadFile(path) // If Git needs it, Git says what is wrong.
	for {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			return nil
		}
		if c, err := x509.ParseCertificate(block.Bytes); err == nil {
			return []string{c.Subject.String(), fmt.Sprint(c.DNSNames, c.EmailAddresses, c.URIs)}
		}
	}
}
