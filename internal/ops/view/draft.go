package view

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Draft is a call that passes from party to party. Its bytes are those of the command line's file.
type Draft struct {
	Draft  []byte `json:"draft"`
	ID     string `json:"id"`
	Method string `json:"method"`
	// Args is left out if the arguments are not JSON, or give a name twice, since programs would then read them differently.
	// So it is if they nest so deeply, or have so long a number, that some programs could not read the reply at all.
	Args            json.RawMessage `json:"args,omitempty"`
	Signers         []string        `json:"signers"`
	Missing         []string        `json:"missing"`
	DryRun          bool            `json:"dry_run"`
	ContractVersion uint32          `json:"contract_version,omitempty"`
	PreparedMs      int64           `json:"prepared_ms,omitempty"`
	Cut             string          `json:"cut,omitempty"`
	DeadlineMs      uint32          `json:"deadline_ms"`
	ExpiresMs       int64           `json:"expires_ms"`
	Fingerprint     string          `json:"fingerprint"`
}

// VersionWait is how long a new draft waits to learn its contract's version. Otherwise it binds the first.
const VersionWait = 5 * time.Second

// ActiveVersion returns the version that a new draft binds, or 0 if its ledger does not say in time.
func ActiveVersion(ctx context.Context, c *client.Client, method string, askers ...client.Signer) uint32 {
	ledger, _, _, _ := request.SplitMethod(method)
	validators, _ := c.Validators(ledger)
	ctx, cancel := client.Within(ctx, VersionWait, validators...)
	defer cancel()
	for _, asker := range askers {
		if version := c.ContractVersion(ctx, asker, method); version != 0 || ctx.Err() != nil {
			return version
		}
	}
	return 0
}

// OfDraft describes a draft.
func OfDraft(d *client.Draft) (Draft, error) {
	file, err := d.Marshal()
	call, digest := d.Call(), d.Digest()
	view := Draft{
		Draft: file, ID: call.Id, Method: call.Method, Signers: call.Signers,
		Missing: append([]string{}, d.Missing()...), DryRun: call.DryRun, ContractVersion: call.ContractVersion,
		PreparedMs: call.PreparedMs, DeadlineMs: cmp.Or(call.DeadlineMs, limits.DefaultDeadlineMs), ExpiresMs: call.ExpiresMs,
		Cut: hex.EncodeToString(call.Cut), Fingerprint: hex.EncodeToString(digest[:]),
	}
	if Readable(call.Args) {
		view.Args = call.Args
	}
	return view, err
}

const (
	// argsDepth is as deep as any contract takes, with the object around the arguments.
	argsDepth   = 33
	numberBytes = 640
)

// Readable reports whether a draft's arguments are shown in JSON.
func Readable(args jsontext.Value) bool {
	if !args.IsValid() {
		return false
	}
	for decoder := jsontext.NewDecoder(bytes.NewReader(args)); ; {
		token, err := decoder.ReadToken()
		if err != nil {
			return true // That is the end, since the whole is valid.
		}
		if decoder.StackDepth() > argsDepth || token.Kind() == '0' && !readableNumber(token.String()) {
			return false
		}
	}
}

// readableNumber allows for readers that take every number for a float.
func readableNumber(text string) bool {
	_, err := strconv.ParseFloat(text, 64)
	return err == nil && len(text) <= numberBytes
}

// SharedDraft is a draft in an inbox.
type SharedDraft struct {
	Draft
	Sender string `json:"sender"`
	SentMs int64  `json:"sent_ms"`
	// State is as StateOf gives it.
	State string `json:"state"`
	// Outcome is there once the draft has been submitted or withdrawn.
	Outcome *Outcome `json:"outcome,omitempty"`
}

// OfSharedDraft describes a draft in an inbox.
func OfSharedDraft(shared *client.SharedDraft) (SharedDraft, error) {
	draft, err := OfDraft(shared.Draft)
	view := SharedDraft{Draft: draft, Sender: shared.Sender, SentMs: shared.Sent.UnixMilli(), State: StateOf(shared)}
	if outcome := shared.Outcome; outcome.Status != wire.Status_STATUS_UNKNOWN {
		view.Outcome = new(OfOutcome(draft.ID, outcome, outcome.Err()))
	}
	return view, err
}

// StateOf returns waiting, signed, outdated, running, refused, committed, split, rejected, withdrawn or too_old.
func StateOf(shared *client.SharedDraft) string {
	switch outcome := shared.Outcome; {
	case outcome.Fault.GetCause() == string(reason.Withdrawn):
		return client.CodeWithdrawn
	case len(outcome.DroppedBy) > 0:
		return Split
	case shared.Outdated:
		return "outdated"
	case outcome.Status != wire.Status_STATUS_UNKNOWN:
		return statusName(outcome.Status)
	case len(shared.Missing()) > 0:
		return "waiting"
	}
	return "signed"
}

// CodeCommitted is why a withdrawal came too late.
const CodeCommitted = "committed"

// Unwithdrawn returns an error unless the outcome of a withdrawal shows that the draft will never commit.
func Unwithdrawn(stands *client.Outcome) error {
	switch stands.Status {
	case wire.Status_STATUS_REJECTED:
		return nil
	case wire.Status_STATUS_COMMITTED:
		if split := stands.Err(); errors.Is(split, client.ErrSplit) {
			return split
		}
		return &client.Error{Kind: client.ErrInvalid, Code: CodeCommitted, Reason: "the call had committed, so it cannot be withdrawn"}
	}
	return stands.Err()
}
