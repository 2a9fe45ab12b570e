package config

import (
	"fmt"
	"net"
	"strings"
)

// CheckPorts refuses settings in which two listeners would need the same port.
func (v *Validator) CheckPorts() error {
	fields := []string{"peer_listen", "api_listen", "admin_listen"}
	addresses := []string{v.PeerListen, v.APIListen, v.AdminListen}
	for i, address := range addresses {
		for j, earlier := range addresses[:i] {
			if collide(address, earlier) {
				return fmt.Errorf("%s and %s need the same port: %s and %s", fields[j], fields[i], earlier, address)
			}
		}
	}
	return nil
}

func collide(a, b string) bool {
	hostA, portA := listener(a)
	hostB, portB := listener(b)
	return portA != "" && portA == portB && (hostA == hostB || hostA == "" || hostB == "")
}

// listener returns the host and port of an address in one spelling. The host is empty for every interface.
func listener(address string) (host, port string) {
	host, port, _ = net.SplitHostPort(strings.ToLower(address))
	if host == "localhost" {
		host = "127.0.0.1"
	} else if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	return host, strings.TrimLeft(port, "0")
}
