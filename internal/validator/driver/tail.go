package driver

import (
	"errors"

	"harbourline.example/calltree/internal/order"
)

// CopyTail is as in order.TailCopier, once Run has returned.
func (d *Driver) CopyTail(from uint64, dir string) error {
	copier, able := d.engine.(order.TailCopier)
	if !able {
		return errors.ErrUnsupported
	}
	return copier.CopyTail(from, dir)
}
