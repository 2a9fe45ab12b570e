package config

import (
	"bytes"
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// writeMessage writes a message as JSON, for a person to read and to pass on.
func writeMessage(path string, message proto.Message) error {
	compact, err := protojson.Marshal(message)
	if err != nil {
		return err
	}
	var indented bytes.Buffer
	if err := json.Indent(&indented, compact, "", "  "); err != nil {
		return err
	}
	return durable.Replace(path, append(indented.Bytes(), '\n'), 0o644)
}

// readMessage reads a file that writeMessage wrote. What names the kind of file that is expected.
func readMessage(path, what string, message proto.Message) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	if err := protojson.Unmarshal(data, message); err != nil {
		return fmt.Errorf("%s is not %s: %w", path, what, err)
	}
	return nil
}

// siteField is the one field of a validator's public file that is not in a wire.Validator.
const siteField = "site"

// ReadPublicValidator reads the public file of a validator.
func ReadPublicValidator(path string) (*wire.Validator, error) {
	validator, _, err := ReadPlacedValidator(path)
	return validator, err
}

// ReadPlacedValidator also returns the site that the file names, if any.
func ReadPlacedValidator(path string) (validator *wire.Validator, site string, err error) {
	const what = "a validator's public file"
	var fields structpb.Struct
	if err := readMessage(path, what, &fields); err != nil {
		return nil, "", err
	}
	if named := fields.Fields[siteField]; named != nil {
		site = named.GetStringValue()
		if err := request.CheckName(siteField, site); err != nil {
			return nil, "", blame(path, err)
		}
		delete(fields.Fields, siteField)
	}
	validator = new(wire.Validator)
	if err := convert(&fields, validator); err != nil {
		return nil, "", fmt.Errorf("%s is not %s: %w", path, what, err)
	}
	return validator, site, blame(path, genesis.CheckValidator(validator))
}

// writePublicValidator leaves out a site that is not named, so that programs before format 5 can read the file.
func writePublicValidator(path string, validator *wire.Validator, site string) error {
	if site == "" {
		return writeMessage(path, validator)
	}
	var fields structpb.Struct
	if err := convert(validator, &fields); err != nil {
		return err
	}
	fields.Fields[siteField] = structpb.NewStringValue(site)
	return writeMessage(path, &fields)
}

// convert reads one message's JSON as another's.
func convert(from, to proto.Message) error {
	text, err := protojson.Marshal(from)
	if err != nil {
		return err
	}
	return protojson.Unmarshal(text, to)
}

// ReadPublicMember reads the public file of a member. Whether it audits is for the consortium to say, not the file.
func ReadPublicMember(path string, auditor bool) (*wire.Member, error) {
	member := new(wire.Member)
	if err := readMessage(path, "a member's public file", member); err != nil {
		return nil, err
	}
	member.Auditor = auditor
	return member, blame(path, genesis.CheckMember(member))
}

// blame says which file or field an error, if there is one, is about.
func blame(culprit string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", culprit, err)
	}
	return nil
}
