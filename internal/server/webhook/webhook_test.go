package webhook

import (
	"net/netip"
	"strings"
	"testing"
)

func TestOnlyPublicAddressesAreDialled(t *testing.T) {
	for _, text := range []string{
		"127.0.0.1", "0.0.0.0", "0.1.2.3", "10.1.2.3", "172.16.0.1", "192.168.0.1", "169.254.169.254", "100.100.100.200",
		"224.0.0.1", "255.255.255.255", "::", "::1", "::ffff:127.0.0.1", "::ffff:100.64.0.1", "::10.0.0.1",
		"64:ff9b::10.0.0.1", "2002:a00:1::", "fd00:ec2::254", "fe80::1%eth0", "fec0::1%eth0",
	} {
		if public(netip.MustParseAddr(text)) {
			t.Errorf("%s passes for public", text)
		}
	}
	for _, text := range []string{"93.184.216.34", "::ffff:93.184.216.34", "2606:2800:220:1::1"} {
		if !public(netip.MustParseAddr(text)) {
			t.Errorf("%s is refused", text)
		}
	}
}

// The expected value is from: printf '1700000000.{}' | openssl dgst -sha256 -hmac secret
func TestSignatureIsAsDocumented(t *testing.T) {
	const want = "t=1700000000,v1=b8569b78799ff9e3cbff0fc2d63a33a2b57f3282abd07c37ae5e8e7d79a5f163"
	if got, err := sign("secret", 1700000000, strings.NewReader("{}")); got != want || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
}
