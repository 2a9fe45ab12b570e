package config

import (
	"bytes"
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/genesis"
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

// ReadPublicValidator reads the public file of a validator.
func ReadPublicValidator(path string) (*wire.Validator, error) {
	validator := new(wire.Validator)
	if err := readMessage(path, "a validator's public file", validator); err != nil {
		return nil, err
	}
	return validator, blame(path, genesis.CheckValidator(validator))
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
