package canvass

import (
	"errors"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/scenario/history"
)

// Failure is how a record names an error of the SDK: as rejected, refused or unknown.
func Failure(err error) string {
	switch {
	case errors.Is(err, client.ErrRejected), errors.Is(err, client.ErrInvalid):
		return history.Rejected
	case errors.Is(err, client.ErrRefused):
		return history.Refused
	}
	return history.Unknown
}
