package ceph

import (
	"io"
	"net"
)

// balance joins each connection to the next gateway that takes it, until the listener is
// closed. So racing requests meet different gateways, and none is ever sent twice.
func balance(listener net.Listener, gateways []string) {
	for turn := 0; ; turn++ {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			for i := range gateways {
				if gateway, err := net.Dial("tcp", gateways[(turn+i)%len(gateways)]); err == nil {
					go pipe(gateway, client)
					pipe(client, gateway)
					return
				}
			}
		}()
	}
}

func pipe(to, from net.Conn) {
	defer to.Close()
	_, _ = io.Copy(to, from) // Either end learns of a failure by the close.
}
