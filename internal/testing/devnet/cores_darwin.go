package devnet

import "errors"

func (n *Network) confine(float64) error {
	return errors.New("macOS cannot keep a process to some of the cores")
}
