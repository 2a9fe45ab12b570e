package drive

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"
)

func TestADoorIsAskedAgainOnlyWhileItCopies(t *testing.T) {
	answers := []string{"this validator is still copying that part of history", "a block is missing"}
	_, err := awaitCopy(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		said := answers[0]
		answers = answers[1:]
		return nil, connect.NewError(connect.CodeUnavailable, errors.New(said))
	})(t.Context(), nil)
	if len(answers) > 0 || answer(err) != "unavailable" {
		t.Errorf("it ended with %v, before %q", err, answers)
	}
}
