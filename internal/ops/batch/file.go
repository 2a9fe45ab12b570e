// Package batch reads a file of calls, and sends each of them once.
//
// It keeps no record of its progress. Every line has an id, and a ledger commits an id at most once, so a run that was cut
// short is finished by running all of it again.
package batch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

const (
	// FileBytes is the size of the largest file, all of which is held in memory.
	FileBytes = 256 << 20
	// mostFaults is how many bad lines are named before the check stops.
	mostFaults = 10
)

// Line is one call of a file.
type Line struct {
	// Number is that of the file's line on which the call begins.
	Number  int            `json:"line"`
	ID      string         `json:"id"`
	Method  string         `json:"method"`
	Signers []string       `json:"signers"`
	Args    jsontext.Value `json:"args"`

	// prefixID is empty if the line has an id of its own. Otherwise it is the id that earlier releases made for it.
	prefixID string
	// ownCells is the method and the signers, as far as the line itself gives them.
	ownCells string
}

// Ledger is the call's root.
func (l *Line) Ledger() string {
	ledger, _, _, _ := request.SplitMethod(l.Method)
	return ledger
}

func (l *Line) owner() owner { return owner{l.Ledger(), l.Signers[0]} }

func (l *Line) intent() identity.Digest {
	return request.Intent(&wire.Call{Method: l.Method, Args: l.Args, Signers: l.Signers})
}

// Defaults stand in for what a line leaves out.
type Defaults struct {
	Method  string
	Signers []string
	// Name may be left out only if every line has an id, and none is to be sent.
	Name Name
	// Check, if it is set, may refuse a line that is well formed.
	Check func(*Line) error
}

// File is a file of calls, all of which are well formed.
type File struct {
	Lines []*Line
	name  Name
	// source is where the file came from, for messages.
	source string
	isCSV  bool
	// title is the last line that was passed over as one, or zero.
	title int
	// unended is the last cell of a CSV file, if that is sent and no line break follows it.
	unended *lastCell
}

// Read reads and checks a whole file of JSON Lines or CSV. Its error names the first few bad lines.
func Read(name string, source io.Reader, defaults Defaults) (*File, error) {
	defaults, err := defaults.underName()
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(source, unicode.BOMOverride(transform.Nop)), FileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > FileBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d MiB: split it", name, FileBytes>>20)
	}
	if !bytes.Contains(text, []byte("\n")) {
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	f := &file{Defaults: defaults, File: File{name: defaults.Name, source: name}, byID: map[idKey]*Line{}, alike: counter{}}
	switch start := bytes.TrimSpace(text); {
	case !f.isText(text):
	case bytes.HasPrefix(start, []byte("[")):
		return nil, fmt.Errorf("%s is a JSON array: write one call on each line, with no brackets or commas between them", name)
	case bytes.HasPrefix(start, []byte("{")), strings.HasSuffix(name, ".jsonl"):
		f.readJSON(text)
	default:
		f.readCSV(text)
	}
	if len(f.faults) == 0 && len(f.Lines) == 0 {
		return nil, fmt.Errorf("%s holds no calls", name)
	}
	if f.hopeless() {
		f.faults = append(f.faults, errors.New("the check stopped there"))
	}
	if len(f.faults) == 0 {
		f.giveIDs()
	}
	if len(f.faults) > 0 {
		return nil, errors.Join(f.faults...)
	}
	return &f.File, nil
}

// file is one that is being read.
type file struct {
	Defaults
	File
	faults []error
	byID   map[idKey]*Line
	// alike counts the lines without an id that have had each intent.
	alike counter
}

// owner is whose an id is. The same id of another submitter, or on another root ledger, is another call.
type owner struct{ ledger, submitter string }

type idKey struct{ submitter, id string }

func blame(name string, number int, err error) error {
	return fmt.Errorf("%s, line %d: %w", name, number, err)
}

func (f *file) fail(number int, err error) { f.faults = append(f.faults, blame(f.source, number, err)) }

func (f *file) hopeless() bool { return len(f.faults) >= mostFaults }

func (f *file) isText(text []byte) bool {
	number := 0
	for line := range bytes.Lines(text) {
		number++
		if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			f.fail(number, errors.New("this is not text in UTF-8: save the file as JSON Lines or CSV, in UTF-8"))
			return false
		}
		// That is also what bad UTF-16 has become by now.
		if bytes.ContainsRune(line, utf8.RuneError) {
			f.fail(number, errors.New("a character here is damaged, or is the replacement character U+FFFD: type it again"))
			return false
		}
	}
	return true
}

func (f *file) readJSON(text []byte) {
	for reader := jsonl.NewReader(f.source, bytes.NewReader(text), json.RejectUnknownMembers(true)); !f.hopeless(); {
		var call struct {
			ID      string         `json:"id"`
			Method  string         `json:"method"`
			Signers []string       `json:"signers"`
			Args    jsontext.Value `json:"args"`
		}
		switch err := reader.Read(&call); {
		case errors.Is(err, io.EOF):
			return
		case err != nil:
			f.faults = append(f.faults, err)
			if errors.Is(err, jsonl.ErrTooLong) {
				return
			}
		default:
			f.add(&Line{Number: reader.Line(), ID: call.ID, Method: call.Method, Signers: call.Signers, Args: call.Args})
		}
	}
}

func (f *file) add(line *Line) {
	if err := f.complete(line); err != nil {
		f.fail(line.Number, err)
		return
	}
	if f.reserveID(line) {
		f.Lines = append(f.Lines, line)
	}
}

// giveIDs checks the ids that it makes too, since another line may have one of them as its own.
func (f *file) giveIDs() {
	makeIDs(f.Name.Label, f.Lines)
	for _, line := range f.Lines {
		if line.prefixID != "" && !f.hopeless() {
			f.reserveID(line)
		}
	}
}

// reserveID fails a line if another has its id. Each root remembers only its own ids, so two roots would both commit one.
func (f *file) reserveID(line *Line) bool {
	key := idKey{submitter: line.Signers[0], id: line.ID}
	if first := f.byID[key]; first != nil {
		f.fail(line.Number, fmt.Errorf("line %d has the id %s too: delete one line, or give each its own id", first.Number, line.ID))
		return false
	}
	f.byID[key] = line
	return true
}

func (f *file) complete(line *Line) (err error) {
	line.ownCells = line.Method + " " + strings.Join(line.Signers, ",")
	line.Method = cmp.Or(line.Method, f.Method)
	if line.Method == "" {
		return errors.New("the call has no method: give it one, or use --method")
	}
	if len(line.Signers) == 0 {
		line.Signers = f.Signers
	}
	if len(line.Signers) == 0 {
		return errors.New("the call has no signers: give it some, or use --as")
	}
	if line.Args, err = jsonl.Normalize(line.Args); err != nil {
		return fmt.Errorf("the arguments: %w", err)
	}
	call := &wire.Call{Method: line.Method, Args: line.Args, Signers: line.Signers, ExpiresMs: 1}
	switch {
	case line.ID == "" && f.Name == Name{}:
		return errors.New("the call has no id, and one can be made only under a name: give each line one, or use --name")
	case line.ID == "":
		line.prefixID = f.alike.next(f.Name.Label, line.intent())
		line.ID = line.prefixID // That stands in until the whole file has been read.
	case f.isCSV:
		err = checkCellID(line.ID)
	default:
		err = checkID(line.ID)
	}
	call.Id = line.ID
	if err := cmp.Or(request.CheckCall(call), err); err != nil || f.Check == nil {
		return err
	}
	return f.Check(line)
}
