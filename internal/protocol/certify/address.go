package certify

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

var hostName = regexp.MustCompile(`^([\w-]{1,63}\.)*[\w-]{1,63}\.?$`)

// CheckAddresses refuses a validator unless others could dial both its addresses. It is for those who are about to be
// seated or registered, since format 1 seated validators with any address, and its sets are still read.
func CheckAddresses(validator *wire.Validator) error {
	for _, address := range []string{validator.GetPeerAddress(), validator.GetApiAddress()} {
		if err := checkAddress(address); err != nil {
			return fmt.Errorf("validator %.80q: the address %.80q %w", validator.GetName(), address, err)
		}
	}
	return nil
}

func checkAddress(address string) error {
	if len(address) > limits.AddressBytes {
		return fmt.Errorf("has %d bytes, and the limit is %d", len(address), limits.AddressBytes)
	}
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || address != net.JoinHostPort(host, port) {
		return errors.New("is not host:port")
	}
	switch ip, err := netip.ParseAddr(host); {
	case host == "" || ip.Unmap().IsUnspecified() || ip.Zone() != "":
		return errors.New("names no host that others can reach")
	case err != nil && !hostName.MatchString(host):
		return errors.New("is not host:port: a host is an IP address, or a name made of ASCII letters, digits, -, _ and dots")
	}
	return nil
}
