package recovery

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/storage"
)

var errOvertaken = errors.New("its shipper has replaced that part while it was being read")

// IsOutage reports whether an error says nothing about what a source holds: its storage is down or refuses, or this machine is
// short of something. Only what has been read and has failed a check, or is known to be absent, is damage. An outage ends a
// recovery, since to go on would give up blocks that are not lost.
func IsOutage(err error) bool {
	if failed, ok := errors.AsType[*fs.PathError](err); ok && (failed.Op == "write" || failed.Op == "sync") {
		return true
	}
	return slices.ContainsFunc([]error{
		storage.ErrUnreachable, errOvertaken, fs.ErrPermission,
		syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM,
	}, func(outage error) bool { return errors.Is(err, outage) })
}

// IsLocked reports whether what could not be read needs another key or another binary, and is not known to be damaged.
func (f Fault) IsLocked() bool {
	_, lacksContract := errors.AsType[ledger.MissingContract](f.Err)
	return lacksContract || errors.Is(f.Err, storage.ErrKey)
}
