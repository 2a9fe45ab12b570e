package cli

import (
	"encoding/json"
	"io"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/wire"
)

// vary gives each single value in a message, at any depth, one value and then another, and calls back after each.
func vary(message protoreflect.Message, field protoreflect.FieldDescriptor, each func(name protoreflect.FullName, again bool)) {
	if field.Message() != nil {
		var inner protoreflect.Message
		if field.IsList() {
			inner = message.Mutable(field).List().AppendMutable().Message()
		} else {
			inner = message.Mutable(field).Message()
		}
		for i := range field.Message().Fields().Len() {
			vary(inner, field.Message().Fields().Get(i), each)
		}
		return
	}
	values := map[protoreflect.Kind][2]any{
		protoreflect.BoolKind: {false, true}, protoreflect.StringKind: {"a", "b"}, protoreflect.BytesKind: {[]byte{1}, []byte{2}},
		protoreflect.Uint32Kind: {uint32(1), uint32(2)}, protoreflect.Uint64Kind: {uint64(1), uint64(2)},
		protoreflect.Fixed64Kind: {uint64(1), uint64(2)}, protoreflect.Int64Kind: {int64(1), int64(1<<58 + 1)},
		protoreflect.EnumKind: {protoreflect.EnumNumber(1), protoreflect.EnumNumber(2)},
	}
	for i, value := range values[field.Kind()] {
		if field.IsList() {
			list := message.Mutable(field).List()
			list.Truncate(0)
			list.Append(protoreflect.ValueOf(value))
		} else {
			message.Set(field, protoreflect.ValueOf(value))
		}
		each(field.FullName(), i > 0)
	}
}

func TestEveryFieldOfAChangeIsShown(t *testing.T) {
	proposal := new(wire.Proposal)
	changes := proposal.ProtoReflect().Descriptor().Oneofs().ByName("change").Fields()
	var before string
	for i := range changes.Len() {
		if changes.Get(i).Name() == "changes" { // Each of its parts is one of the others, and may have nothing else.
			continue
		}
		vary(proposal.ProtoReflect(), changes.Get(i), func(name protoreflect.FullName, again bool) {
			var shown strings.Builder
			table := newTable(&shown)
			describeChange(table, proposal, nil)
			if err := table.Flush(); err != nil || again && shown.String() == before {
				t.Errorf("%s is not shown: %v\n%s", name, err, before)
			}
			before = shown.String()
		})
	}
}

func TestJSONIsShownAsJSON(t *testing.T) {
	const value = "{\t\"memo\": \"a\x7f\u00ad\u202e\U000e0041\\n\"}"
	var got, want any
	shown := plain(value)
	if json.Unmarshal([]byte(value), &want) != nil || json.Unmarshal([]byte(shown), &got) != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%q is shown as %s", value, shown)
	}
	if strings.ContainsFunc(shown, func(r rune) bool { return r < ' ' || r > '~' }) {
		t.Errorf("%q holds what a terminal would hide", shown)
	}
}

func TestNumbersInFlagsAreNeverChanged(t *testing.T) {
	for line, cause := range map[string]string{
		"propose limits a -o p --id-retention 1ns":    "whole number of milliseconds",
		"propose limits a -o p --id-retention 0s":     "cannot be zero",
		"propose limits a -o p --trees 0":             "cannot be zero",
		"propose limits a -o p --block-steps 1e6":     "whole number",
		"propose contract a c -o p --version 0":       "cannot be zero",
		"propose contract a c -o p --height 0100":     "octal",
		"call a/b.c --deadline 999us":                 "whole number of milliseconds",
		"call a/b.c --timeout -1s":                    "negative",
		"prepare a/b.c --signers a --valid-for 1.5ms": "whole number of milliseconds",
	} {
		var said strings.Builder
		code := Run(t.Context(), App{Name: "calltree"}, strings.Fields(line), io.Discard, &said)
		if code != exitUsage || !strings.Contains(said.String(), cause) {
			t.Errorf("%s: exit code %d: %s", line, code, &said)
		}
	}
}

func TestAnotherEditionOfAContractIsRecognised(t *testing.T) {
	active := []*wire.ContractVersion{{Name: "cover"}, {Name: "bank_v1"}, {Name: "s"}}
	for name, want := range map[string]string{
		"cover_v2": "cover", "cover2": "cover", "Cover": "cover", "cover-new": "cover", "new_cover": "cover", "cover_v2_final": "cover",
		"bank_v2": "bank_v1", "bank": "bank_v1", "cover": "", "cover_fees": "", "shop": "",
	} {
		if got := lookalike(name, active); got != want {
			t.Errorf("%s looks like %q, want %q", name, got, want)
		}
	}
}
