package main

import (
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestKubernetesManifestFitsBothKindsOfAddress(t *testing.T) {
	t.Parallel()
	manifest, err := os.ReadFile("../../deploy/kubernetes.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, ip := range []string{"10.0.0.7", "fd00::7"} {
		value := func(name string) string {
			match := regexp.MustCompile(name + `, value: "(.*)"`).FindSubmatch(manifest)
			return strings.ReplaceAll(string(match[1]), "$(POD_IP)", ip)
		}
		command := serveCommand{Advertise: value("KEDGE_ADVERTISE")}
		self, err := command.member(&net.TCPAddr{IP: net.IPv6unspecified, Port: 7401})
		if want := "http://" + net.JoinHostPort(ip, "7401"); err != nil || self.URL != want {
			t.Errorf("--advertise %s gives %q, %v; want %s", command.Advertise, self.URL, err, want)
		}
		if gossip, err := net.ResolveUDPAddr("udp", value("KEDGE_GOSSIP_ADVERTISE")); err != nil || gossip.IP.String() != ip {
			t.Errorf("gossip would be sent to %v, %v; want %s", gossip, err, ip)
		}
	}
}
